# Writes to a table with a version column failed on an uncached file

**Found by:** an independent model tester of the merge area.

**How it showed:** After a shard move, or with a cache smaller than the table, writes failed with `INTERNAL: ArrayIndexOutOfBoundsException`.

**Cause:** `VersionFilter` prefetches the file's `_deleted` column, and `IndexedColumns.isReadFromIndex` looked that index up among the table's columns, which are two fewer.

**Fix:** The method first tests that the index is a key column's.

**Cost:** None.

**Test:** `VersionFilterTest.comparesWithBaseFileThatIsNotCached`, which fails without the fix. The reproduction then had 0 failures in 672 writes during a drain and in 322 with a small cache.
