# An empty shard fails with CORRUPT_DATA after a crash

**Found by:** the simulation, in seed 919159, 1 of 13,500.

**Cause:** A table edit needs no owner. A shard's first owner received one while its own first entry was in the leader's open slot, and flushed it with a log position. Both crashed, and the entry was lost. The next leader took a manifest with a position and no attachment for a replaced log.

**Fix:** That check exempts a shard that the log knows and that has flushed no row.

**Test:** `LogDamageTest.opensShardWhoseOwnerFlushedAnEditBeforeItsFirstEntryWasLost`.
