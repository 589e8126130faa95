# The simulation expected a full merge to drop tombstones beside an open reservation

**Found by:** seed 613927 at 3d98a03c, one of 46,000.

**How it showed:** After the final full merge, a shard still had three tombstones. No answer was wrong.

**Cause:** The check was wrong. A bulk commit's reservation keeps all later tombstones, as a tombstone hold does, and the check waited only for the end of holds.

This reservation outlived its coordinator's revocation by 50 s. The node with the lowest id deletes the staged files, which aborts it. That node still listed several of 17 revoked predecessors as live,
with lower ids, because it reads distant leases one at a time.

**Fix:** The check also waits for the end of a reservation, within the same two minutes. The seed then passes.

**Remains:** After many restarts at once, the deletion of staged files and of dropped shards can start a minute late.
