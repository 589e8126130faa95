# A restarted node failed /health for minutes while tables were created and dropped

**Found by:** the promise check, on an overloaded machine, after [the fix of balancing](balancing-exceeds-backlog-bound.md).

**How it showed:** With about two table changes a second, `/health` stayed 503 for 160 s and more. Before that fix it took 20 to
65 s. After 60 s the node had a third of its share.

**Cause:** A node took a step, or became ready, only at a moment at which none of its shards was being opened, released or
dropped. Every catalog update used to make a step too, which had hidden most of this.

**Fix:** A step waits only for the shards of the previous one. A node is ready at the latest 20 s after it has opened the shards
that it had at its join.

**Cost:** A node may be ready before it has its whole share.

**Test:** `BalancingTest.becomesReadyWhileItsShardIsBeingDropped`. No test covers the 20 s.
