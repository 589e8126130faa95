# A node that is cut off only from the pool keeps its shards

**Found by:** the authors, in [a run on real processes](../job-step-faults.md#runs-on-real-processes). It has no reproduction case.

**How it shows:** One of two nodes cannot reach the scheduler. Its shards' writes are refused at the backlog bound until `node drain`, although the other node could have them merged.

**Cause:** To that node the pool is down. It does not compare its connection with those of its peers.

**Open.** Yielding the shards would need one more failure detector, and would put a full backlog into the peers' takeover reserve.

**Test:** `PoolPartitionTest.nodeThatCannotReachSchedulerYieldsItsShards`, an expected failure.
