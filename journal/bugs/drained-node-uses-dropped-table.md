# A drained node answered from a dropped table's definition

**Found by:** an independent model tester.

**How it showed:** For up to 1 s after `DROP TABLE` and `CREATE TABLE` of one name had returned, a drained node described the old table, refused
statements that named new columns, and counted 0 rows for a key outside the old type.

**Cause:** Both statements only notified the catalog's members, for at most 1 s. A drained node is no member, and a member could miss the
notification. A stale plan is replaced only if it reaches a shard. `ALTER TABLE` and tenant deletion already used `CatalogBarrier`.

**Fix:** A table leaves the catalog only after a barrier, so its name is not free while a node with a lease resolves it. A barrier in the
statement would not cover a repeated or concurrent one. Notifications now go to every node with a lease, so a drained node learns of a token's
rotation as early as a member.

**Cost:** `DROP TABLE` waits for a paused or unreachable node until its lease confirms the drop or ends, even if it owns no shard of the table.
Other catalog updates wait up to 1 s for such a node if it is no member.

**Tests:** `StaleCatalogTest.dropWaitsForNodeThatHasNotReadIt` and `drainedNodeRefusesRotatedToken`. Both fail without the fix.
