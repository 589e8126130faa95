# The rerun of a load of 0.3.0 stored the file again after ADD COLUMN

**Found by:** an independent model tester (`v4_followups/load_rerun_after_upgrade_revives_rows`).

**How it showed:** The rerun of 150,000 rows with the same `--producer-id` revived 1,000 deleted rows and undid 1,000 updates.

**Cause:** `load` rebuilt the batches of 0.3.0 from the table's current column count, so their boundaries moved.

**Fix:** It no longer computes the boundaries. The node finds each batch among the prefixes of the rows, and stores nothing meanwhile. See [the identity of a load](../load-identity.md).

**Cost:** Up to 256 index lookups for each batch of the earlier release.

**Test:** `LoadRerunTest.recognizesRepeatOfPreviousReleaseWhateverItsBatchSize` and `completesInterruptedLoadOfPreviousRelease`.
