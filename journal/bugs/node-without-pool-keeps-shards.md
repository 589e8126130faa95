# A node that was cut off only from the pool kept its shards

**Found by:** the authors, in [a run on real processes](../job-step-faults.md#runs-on-real-processes). It has no reproduction case.

**How it shows:** One of two nodes cannot reach the scheduler. Its shards' writes are refused at the backlog bound until `node drain`, although the other node could have them merged.

**Cause:** To that node the pool is down. It does not compare its connection with those of its peers.

**Fix:** It compares them through the probes that members already exchange, and leaves the member list as a node with slow uploads does. [The design](../pool-partition.md) has the conditions against flapping and against moves during an outage of the pool.

**Safety:** The decision changes only the member list. The shards move by the release and claim of a drain, so a wrong decision costs a move and no row.

**Remains:** A node that reaches a scheduler, and that no executor reaches, keeps its shards. Only the scheduler knows of those failures.

**Test:** `PoolPartitionTest.nodeThatCannotReachSchedulerYieldsItsShards`, which was an expected failure, and `PoolLinkMonitorTest`.
