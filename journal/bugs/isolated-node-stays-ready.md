# An isolated node answered /health with 200

**Found by:** an independent model tester of the log area, as a lead.

**How it showed:** A node that the group had isolated refused every request with `UNAVAILABLE`, and a load balancer had no way to
notice.

**Cause:** Readiness was set once, after the join.

**Fix:** A node is not ready while the catalog lists it as isolated.

**Cost:** None known.

**Test:** `NodeGroupTest.altersTableWhileNodeIsUnreachableAndReportsThatNodeAsNotReady`.
