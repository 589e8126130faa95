# A table with a damaged manifest could not be dropped

**Found by:** an independent model tester (`v4_operations/damaged_table_cannot_be_dropped`).

**How it showed:** Its `DROP TABLE` failed with `UNAVAILABLE` after 30 s, and so did the tenant's later drops and its deletion.

**Cause:** `ShardClaims.dropShard` needed a decodable manifest and its owner's lease. `Tables.awaitDrops` waited for all of the tenant's dropping tables.
With an unreadable manifest, version record or log slot, the drop also waited behind a claim or a replay that never ended.

**Fix:** A drop replaces a damaged or unreadable manifest like one that was rolled back, and takes a missing lease for revoked. A claim's reads end after 5 s in which
the store returns only the metadata. A drop cancels a replay, and needs only its own entry stored. `DROP TABLE` waits for its own table.
A running owner replaces a damaged manifest as it does a missing one, where it used to exit as fenced.

**Cost:** The drop of a shard with an unreadable object takes up to 15 s. The owner of shard 0 now reads the manifests without blocking its placement, which adds 40 ms to a drop.

**Test:** `DamagedShardTest.dropsShardAndDeletesItsObjects` for eleven kinds of damage, `runningOwnerReplacesDamagedManifest`, and `DamagedFileTest.dropsShardWithDamagedManifest`.
On nodes, `UnreadableShardTest` covers `TRUNCATE`, the deletion of the tenant, and a drop beside one that waits.
