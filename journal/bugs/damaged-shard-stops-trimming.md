# One damaged shard stopped the trimming of its stream

**Found by:** an independent model tester (`v4_followups/damaged_shard_keeps_deleted_tenant_in_log`).

**How it showed:** After one `INSERT` into a table whose manifest was missing, the log passed 6,000 objects in 100 s, and another tenant's rows stayed in it after that tenant's deletion.

**Cause:** The log starts at the oldest unflushed entry of any shard, and no node can flush a shard that it cannot open.

**Fix:** The leader copies the sections of a shard that nobody serves into [archives](../section-archives.md), and trims beyond them.

**Test:** `DamagedShardTest.trimsLogAndKeepsUnflushedRowsThroughChangesOfLeader` and `trimsLogBeyondTruncationAndAppliesItAfterRestoration`, each for eleven kinds of damage. Three rules have a removal.
