# A drained node took shards again after a pause

**Found by:** an independent model tester of operations, from a lead of an earlier one.

**How it showed:** After `node drain` and a pause of 8 s, the node rejoined and owned half of the shards.

**Cause:** The drain was state of one incarnation.

**Fix:** The next incarnation of a drained process starts drained: it has a lease and forwards requests, but is no member.

**Cost:** None known.

**Test:** `IncarnationLoopTest.keepsNodeDrainedAfterRevocation` and `DrainTest.startsIncarnationOfDrainedNodeOutsideMemberList`.
The reproduction passes.
