# A scheduler that became active again could delete working executors

**Found by:** reading the code, on a lead about a scheduler that the pool cannot reach. It was not run on a cluster.

**How it showed:** A scheduler that is cut off from its executors notes when each became disconnected, and then loses the lease. If it became active again more than 60 s later, its first pass deleted every Pod that had not reconnected yet. The local provider replaced such processes, and killed them after 5 minutes as a standby.

**Cause:** A provider outlives the term, and kept those times while the executors worked for another scheduler.

**Fix:** The start of a term resets them.

**Cost:** An executor that is really lost is replaced up to 60 s later after a failover.

**Test:** `LocalProcessProviderTest.keepsExecutorThatWasDisconnectedInEarlierTerm` and `PodPlannerTest.keepsPodThatWasDisconnectedInEarlierTerm`.
