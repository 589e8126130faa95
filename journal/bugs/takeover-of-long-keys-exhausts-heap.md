# A takeover of long keys filled the heap, and idle shards kept unreserved keys

**Found by:** the authors, with `bench extremes --seed 41` and heaps of 2 GiB.

**How it showed:** One node took over from two during `composite_keys`, and ran out of heap.

**Cause:** The run was repeated on the commit before [the limit on loaded keys](long-keys-exhaust-node-heap.md). The node did
not exit, but its heap stayed full for 10 s, with 4,875 allocation stalls in the run. A heap dump then had about 1,550 MB live:

| Live | Holder | Reserved |
|---|---|---|
| 1,150 MB | Page keys and key bounds of base files, which the takeover had loaded without a limit | 1,017 MB |
| 300 MB | Memtables | 353 MB |
| 95 MB | Keys in the change log | No |

The replay's own buffers, which had been suspected, were not among the large holders. A table referenced its last change log
entry, and through it the entries of later key searches, until its next write. So each idle shard kept the keys of its last
batch, also after their merge, and nothing bounded the sum over shards. A base file also had five copies of key bounds, not four.

**Fix:** Tables and readers reference a position between entries, which references only later ones. The start of new snapshots
advances past the entries of key searches. A base file's least key shares the array of its first page key.

**Cost:** Two small objects for each published batch.

**Test:** `TableMemoryTest.releasesKeysOfLastBatchWithoutFurtherWrites` and `releasesKeysOfSearchedWritesWithoutFurtherWrites`,
which both failed without the fix. `BacklogTest.loadsInheritedKeysOnlyUpToTheirLimit` tests the limit on loaded keys.
