# A partition drop freed no space on a full store

**Found by:** the author of the catalog in the log, by reading.

**How it showed:** `DROP PARTITION` and retention succeeded, but the files stayed until the store accepted writes again.

**Cause:** The drop reached the manifest only with the flush of the shard's earlier rows, whose delta file a full store refuses.

**Fix:** While the store refuses writes, `EarlyDropApplier` removes the wholly dropped files and gives the others their tombstones, without moving the manifest's position.
The next owner replays the drop before it serves, so no query sees that state.

**Rejected:** Letting that flush use the blob service's reserve. It takes up to 32 MiB for each shard, and Amazon S3 has no reserve.

The first version did nothing for a shard that had left out a late row since its last flush, and [lost rows](early-drop-loses-later-rows.md) in the opposite case. The manifest now stores the selection of rows, which ends both.

**Open:** An object is deleted only whole, so two cases free nothing. In each, the removed rows share an object with acknowledged rows that have no other copy.
Those must be stored elsewhere before the object is deleted, and a full store accepts no new object with rows.

- The partition shares its files with others.
- The removed rows are only in the log, and another table's unflushed rows are in the same slots.

Replacing such an object in place needs no more space afterwards, but readers on other nodes, attempts and caches rely on its name and checksum.

**Test:** `FullStoreTest.deletesFilesOfDroppedPartitionAlthoughAFlushIsRefused` and `deletesFileThatHasMadeAnUnflushedRowLate`. The simulation's negative seeds refuse flushes.
The first open case is the expected failure `freesSpaceOfPartitionThatSharesItsFile`.
