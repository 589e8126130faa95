# ADD COLUMN after a bulk ingest made a job that ended every executor

**Found by:** an independent model tester of the merge area.

**How it showed:** 4,000,000 unmerged rows and 50 `ADD COLUMN` statements ended each executor that took the merge with `OutOfMemoryError`.

**Cause:** `DeltaReader` widened each whole block to the current schema, at 9 bytes a row and column.

**Fix:** `BlockDivider` decodes a block once at its own width, and hands it to the sorter in parts of at most 65,536 rows and 2M values, each widened when it is reached.

**Cost:** Such a block is decoded and encoded once more. Not measured.

**Test:** `LargeBlockTest`. The reproduction passes.
