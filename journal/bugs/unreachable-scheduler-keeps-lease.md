# An active scheduler that nobody could reach kept its lease

**Found by:** an independent model tester of the operator's tools and the pool.

**How it showed:** With the active scheduler cut off from nodes, executors and the standby, but not from the store, no merge ran for the 90 s of the run.

**Cause:** Leadership depended on lease renewals alone. A standby took over early only after a refused connection.

**Fix:** A standby also takes over when it has had no ready relay for 10 s and a peer connects to it. Two active schedulers are safe.

**Cost:** If both sides of a partition have peers, the schedulers alternate every 10 s or more.

**Test:** `SchedulerServerTest.reportsSilentActiveSchedulerToStandbyThatHasPeers`.
