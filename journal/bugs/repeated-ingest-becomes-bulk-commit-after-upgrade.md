# The repeat of an ingest of 0.3.0 was stored again as a bulk commit

**Found by:** an independent model tester (`v4_operations/repeated_ingest_becomes_bulk_commit_after_upgrade`).

**How it showed:** 0.3.0 acknowledged 48 MB of rows. After the upgrade and three `ADD COLUMN`s, their repeat exceeded 64 MiB. It revived 1,000 deleted rows and undid 1,000 updates.

**Cause:** Only the owners knew the request, and they compared only the entries of ordinary records with their ledgers.

**Fix:** The receiving node asks the ledgers once it has the fingerprint, and removes the rows of the shards that have the request, staged or not. See [repeats of earlier releases](../legacy-repeats.md).

**Cost:** Such a repeat still uploads its staged files, because the fingerprint needs the last row. It logs no begin record, and needs no pool.

**Test:** `LegacyRepeatTest.ingestCommitsOnlyRowsOfOtherShardsAtAnySize`.
