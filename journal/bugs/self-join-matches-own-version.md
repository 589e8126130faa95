# A self-join DELETE matched a row with its own newer version

Found by an independent model tester, in the change that [ordered a statement's snapshots](subquery-result-applies-to-newer-row.md). No release had it.

**Symptom.** `DELETE FROM t USING t other WHERE t.g = other.g AND t.v < other.v` ran beside upserts in which `g` was unique, so no row ever
matched. It deleted 309 of 22,220 rows.

**Cause.** If the table was written during all 16 rounds, the target and the source read different snapshots of one shard.

**Fix.** All scans of the target's table read the target's snapshots. Two options were rejected on paper. Omitting the rows that were written
during the last round skips rows that always matched. Refusing the statement would stop it for as long as a feed runs.

**Cost.** An orphan cleanup against the statement's own table is again exposed to a steady feed.

**Test.** `SnapshotOrderTest.sourceScanOfTargetTableReadsTargetSnapshots`, which replaces a test that required different snapshots.
