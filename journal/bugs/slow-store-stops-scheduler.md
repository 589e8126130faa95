# A scheduler with a store latency of 1.7 s scheduled nothing

**Found by** an independent model tester of the cross-cutting area.

**Symptom.** `compact --wait` did not finish, and `/health` was 200.

**Cause.** Its lease lasts 1.5 s from when a renewal was sent, so it was expired on arrival.

**Fix.** The same class holds a node's lease, so [its fix](slow-node-keeps-unreadable-shards.md) applies: the timeout grows with the latency.

**Cost.** On such a store, a standby replaces a paused scheduler after up to 10 s.

**Test.** `LeaderElectionTest.keepsOneSchedulerActiveOnSlowStore`.
