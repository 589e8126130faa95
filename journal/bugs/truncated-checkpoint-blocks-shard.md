# A truncated visibility checkpoint made its shard unreadable

**Found by:** an independent model tester of the core.

**How it showed:** Every query failed with `CORRUPT_DATA`, although the checkpoint can be recomputed.

**Cause:** The store reports a read beyond an object's end as `INVALID_ARGUMENT`, which the reader of checkpoints did not expect.

**Fix:** It recomputes the bitmaps after that code too.

**Cost:** None.

**Test:** `BlockCacheTest.ignoresTruncatedVisibilityCheckpoint`.
