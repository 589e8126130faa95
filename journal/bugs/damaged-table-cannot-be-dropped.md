# A table with a damaged manifest cannot be dropped (open)

**Found by:** an independent model tester.

**How it showed:** Its `DROP TABLE` fails with `UNAVAILABLE` after 30 s, and so do the tenant's later drops and its deletion.

**Cause:** `ShardClaims.dropShard` needs a decodable manifest and its owner's lease. `Tables.awaitDrops` waits for all of the tenant's dropping tables.

**Attempts:** None yet. Replacing an undecodable manifest changes the protocol, because its owner may be alive.

**Test:** `@ExpectedFailure`: `DamagedFileTest.dropsShardWithDamagedManifest`. No test shows the missing lease or the later drops.
