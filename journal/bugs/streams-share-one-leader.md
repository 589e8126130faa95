# One node led all streams of a large group, and they moved together

**Found by:** an independent model tester, as a lead in groups of up to 17 nodes. It has no reproduction case.

**How it showed:** Once a node led several streams, each failover gave them all to one successor. That node then carried the log traffic that the streams were meant to divide. No answer was wrong.

**Cause:** A node checks all its streams in one tick, so the first one to notice a failure claimed them all. A new stream went to the first node that used it, which is often the same one.

**Fix:** In a group of more than eight nodes, a node that leads or claims a stream defers its claim of another for 0.3 s (`ClaimDeferral`). For a new stream it asks other members to claim meanwhile. A claim's
conditional write and fences are unchanged, so safety does not depend on who claims, or when.

**Cost:** If all followers of a stream lead another one, its failover takes longer: 1.1 s instead of 0.7 s in the simulation. With other followers it took 0.71 s, against 0.70 s. Smaller groups are unaffected.

**Not done:** A running leader gives no stream away, because a change of leader pauses writes and repeats the sorts of open bulk commits. Streams that one node took while it was alone, as the first to
restart, are spread when it next stops.

**Test:** `StreamSpreadTest`, with the removal of `LEADER_DEFERS_CLAIM_OF_FURTHER_STREAM`.
