# A partition drop freed no space on a full store

**Found by:** the author of the catalog in the log, by reading.

**How it showed:** `DROP PARTITION` and retention succeeded, but the files stayed until the store accepted writes again.

**Cause:** The drop reached the manifest only with the flush of the shard's earlier rows, whose delta file a full store refuses.

**Fix:** While the store refuses writes, `EarlyDropApplier` removes the wholly dropped files and gives the others their tombstones, without moving the manifest's position.
The next owner replays the drop before it serves, so no query sees that state.

**Rejected:** Letting that flush use the blob service's reserve. It takes up to 32 MiB for each shard, and Amazon S3 has no reserve.

**Open:** Two cases still free nothing.

- The shard has left out a late row since its last flush. A replay without the dropped files could accept that row, and the sequences that statements have logged would be wrong.
- The removed rows are only in the log, and another table's unflushed rows pin the same slots. Moving those to an [archive](../section-archives.md) needs space too.

**Test:** `FullStoreTest.deletesFilesOfDroppedPartitionAlthoughAFlushIsRefused` and `keepsFileThatHasMadeAnUnflushedRowLate`, with one rule removal. The simulation's negative seeds refuse flushes.
The first open case is the expected failure `deletesFileThatHasMadeAnUnflushedRowLate`.
