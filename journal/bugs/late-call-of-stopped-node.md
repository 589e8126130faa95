# A duplicate of a stopped node's call was answered

**Found by:** the simulation, in seed 916260 at b707065a, 1 of 13,500. No wrong answer was seen.

**How it showed:** 150 ms after a node had released its lease, the leader answered a call from it, against `NO_APPEND_OF_REVOKED_NODE`.

**Cause:** A replay of the seed that prints each arrival shows one owner's append, an `OPEN` entry, arriving twice, 420 ms apart. The node releases its lease once its calls are answered,
and the duplicate's stamp was still valid. The leader logged nothing, because it had the entry, but answered.

**Fix:** The leader answers an append whose entries it already has only after it has read the sender's lease. Exempting duplicates from the invariant would have been harmless, but weaker.

**Cost:** One read of the store for an owner's repeated append, which follows a failed call. Concurrent ones share it.

**Test:** `LeaderFenceTest.refusesDuplicateOfAnsweredEntryAfterReleaseOfLease`.
