# A drained node was reported as disconnected

**Found by:** an independent model tester, with its case `drained_node_is_reported_lost`.

**How it showed:** A node that was killed within 2 s after `node drain` had returned stayed in the dashboard's warning for 24 hours.

**Cause:** The scheduler learned of a drain from the next heartbeat. Only a graceful stop sent a status at once.

**Fix:** A drain sends it too, once the node has left the member list and before the call returns.

**Test:** `PoolPartitionTest.drainedNodeReportsThatWithoutHeartbeat`.
