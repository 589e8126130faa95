# An object was unreadable although each block had an intact replica

**Found by:** an independent model tester of the blob service area.

**How it showed:** With one flipped bit in each replica, in different blocks of one MiB, GET failed and repair never ended.

**Cause:** Reads and repair fell back to another holder only for a whole chunk.

**Fix:** A chunk that no holder has intact is read block by block.

**Cost:** A read that fails on all holders tries one more block on each.

**Test:** `ReplicaTest.readsChunkOfWhichEachReplicaHasAnotherBlockDamaged`.
