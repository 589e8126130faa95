# A series of ADD COLUMN statements ended the log leader

**Found by** an independent model tester (`v4_limits/add_column_floods_log_leader`).

**Symptom.** On an empty table of 960 columns and 4,096 shards, ten statements ended a node with a heap of 2 GiB. Another tenant's queries stopped for 18 to 32 s before that.

**Cause.** The stored slot had the schema once, but the leader encoded, kept and sent it once for each shard: 200 MB a statement. A replay did the same. Edits need no credit, so nothing slowed them.

**Fix.** The sections of an edit share its entry in memory, in a replay and in a fetch response. A table's edit waits while its owners have yet to flush 1,024 earlier entries, for at most 5 s. That covers truncations and partition drops too. The stored format is unchanged.

**Cost.** Consecutive edits of a table with 1,024 shards or more run at the pace of its flushes: about 2 s each in this case, on three cores.

**Test.** `LeaderMemoryTest.holdsSchemaOnceForAllShardsAlsoInReplay` and `pacesEditsOfManyShardsUntilOwnerHasFlushed`.
