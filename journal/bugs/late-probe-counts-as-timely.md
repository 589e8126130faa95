# A node with slow uploads declared itself healthy

**Found by:** an independent model tester, by reading.

**How it showed:** In the simulation, an owner whose uploads took 21 s stopped reporting them as slow while its peers' probes timed out. It would have taken shards again.

**Cause:** A comparison reuses the node's probe that is in flight, and counted it as timely if it ended during that comparison. Results also counted in the order in which they arrived.

**Fix:** A probe's duration counts from its own start. A comparison that ends after a later one is ignored.

**Cost:** None.

**Test:** `SlowUploadTest.probeThatEndsDuringLaterComparisonIsNotTimely`, which fails without the first change. The simulated calls time out too early for a test of the second.
