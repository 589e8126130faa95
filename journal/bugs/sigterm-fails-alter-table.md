# ALTER TABLE failed on every node while one was stopping or cut off

**Found by:** an independent model tester of the log area.

**How it showed:** While a client still read a result from a node that had received SIGTERM, `ALTER TABLE` on another node failed
after 30 s. The same tester suspected it for every partition.

**Cause:** The statement waits until each node with a lease has confirmed the new catalog, by a call. A stopping node keeps its
lease but has closed its listener, and a node that is cut off from its peers keeps its lease too.

**Fix:** Each node also publishes in its lease the catalog version that it has confirmed. After a failed call, the statement
stores one more version and waits until that is in the lease. The new version keeps the two rounds of a rename in order.

**Rejected:** Skipping a stopping node. Its open ingests still resolve names.

**Cost:** One more catalog write for such a wait, which lasts until the node's next poll and renewal. The lease has one more
field.

**Test:** `GracefulStopTest` alters a table during the grace period.
`NodeGroupTest.altersTableWhileNodeIsUnreachableAndReportsThatNodeAsNotReady` renames one beside an isolated node. The first fails
without the fix. In the reproduction, the statement now takes 2.5 s.
