# `compact --wait` returned before a partition drop was merged

**Found by:** a model tester, by reading.

**How it showed:** Directly after `DROP PARTITION` on a merged table, the compaction was reported as complete, although the files still held the dropped rows.

**Cause:** The check read the manifest, whose files get the drop's tombstone only with the next flush.

**Fix:** A compaction is incomplete while its shard has an unflushed table edit.

**Test:** `FullStoreTest.reportsCompactionAsIncompleteUntilPartitionDropIsFlushed`.
