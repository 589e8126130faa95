# After a partition drop on a full store and a takeover, later rows were lost

**Found by:** an independent model tester on real processes, and a model developer by reading. No release had the bug.

**How it showed:** An `UPDATE` committed as of its snapshot, the store filled up, its partition was dropped, and the node restarted. Rows that were then written to that partition were acknowledged and visible, and were gone after the next merge or restart.

**Cause:** The [early drop](partition-drop-frees-no-space.md) removed files before the flush of the rows that precede it. The next owner replayed the update without those files, took its keys for deleted and left its rows out.
Its sequences were then lower than the first owner's. New rows got sequences below the `max_sequence` of the partition tombstones that the first owner had stored. The early drop checked only for the opposite difference, a late row that a replay would accept.

**Fix:** The same swap stores `applied_rows`: the number of logged rows from the manifest's position to the end of the last drop's slot, and a bitmap of those that got no sequence. A replay takes that selection and consults no stored row. Each flush removes its rows from the front.

| Case | Why the sequences are equal |
|---|---|
| Rows up to the drop | They follow the bitmap. A slot with a drop is published alone, so no group of rows spans its end |
| Rows after it | A dropped row rejects nothing, whether its file is present or not |
| A bulk commit that begins before the drop | The leader refuses its commit record, so no overlap renumbers the rows |
| One that begins after it | Its sort waits for the flush of its begin record, which includes the drop and removes the bitmap |
| An overlap that is unflushed at the drop | Only the epoch after its swap applies later entries. That epoch makes the selection, from the same files and position as the next |
| A change of stream | It flushes every entry first |

**Rejected:** No early drop after any row that applies as of a snapshot. That lists the ways in which a replay can differ, which is how this one was missed, and frees less space.

**Cost:** One bit for each unflushed row up to the last one that was left out, in memory and, on a full store, in the manifest. Beyond 2^26 such rows a drop waits for its flush.

**Why the simulation missed it:** It did not compare sequences, and rarely replaced an owner between an early drop and its flush. It now checks `STABLE_SEQUENCES`, and kills refused owners after a swap. With the rule removed, 2 of 474 negative seeds fail; with the check alone, it reported none of 400.

**Test:** `StatementConflictTest.replaysWithoutFileThatWasDroppedInFullStore` fails without the fix. `FullStoreTest.keepsSequencesAfterDropOfFileThatHasMadeAnUnflushedRowLate` detects the rule's removal, and `keepsSequencesAfterFlushOfSomeRowsBeforeDrop` covers a partial flush.
