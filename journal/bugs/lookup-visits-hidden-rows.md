# A lookup visited every hidden row after its key

**Found by** a model developer, while testing [larger parts](keyed-mutation-has-small-parts.md) on a real node.

**Symptom.** The third keyed `UPDATE` of 290,000 unmerged rows had not ended after 90 s. With the fix it took 19 s on a busy machine.

**Cause.** If the hash index has changed since a snapshot, a lookup searches the sorted runs. `MemoryKeyCursor` compared only visible
rows with its upper bound, so each lookup read to the end of a run whose rows were all replaced. Release 0.2.0 has the same cursor.

**Fix.** The cursor also compares hidden rows with its upper bound.

**Cost.** One key comparison for each hidden row within a bounded range.

**Test.** `RowClusteringTest.findsAllKeysOfSnapshotWithHiddenRun` times out without the fix.
