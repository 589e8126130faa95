# The erasure of a dropped column missed the values in tombstones

**Found by:** an independent model tester of the merge area.

**How it showed:** A change feed deleted keys by ingesting their last image with `_deleted = true`. After both documented procedures and `compact`, the base file still had all 100 values of the dropped column.

**Cause:** Merges copied a retained tombstone with its values. Also, the retention advanced only at a flush, so a table without writes kept its tombstones indefinitely.

**Fix:** A merge sets every column of a tombstone but the key and the version to NULL, and marks its outputs. A full compaction rewrites unmarked files that have tombstones, so those of 0.2.0 are covered. A shard without writes flushes an empty batch when a retention has passed, and hourly until then. Ingest is unchanged: values are in delta files only until the merge.

**Failed attempts:** A manifest edit that advanced the ledger's clock without a flush was discarded: an open would then have expired request ids whose duplicates were still in the log.

**Cost:** One flag for each file in the manifest, and one log entry and manifest write an hour for an idle versioned shard with a retention in progress.

**Test:** `OutputFilesTest.keepsOnlyKeyAndVersionOfTombstone`, `MergePolicyTest.fullCompactionRewritesRetainedTombstonesThatMayHaveValues` and `VersionColumnTest.endsTombstoneRetentionWithoutFurtherWrites`. The first two fail when the fix is disabled; the third was not run without it. The reproduction passes.
