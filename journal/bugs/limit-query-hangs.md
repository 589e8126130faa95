# A LIMIT without ORDER BY hung until its timeout

**Found by:** an independent model tester of the query engine area.

**How it showed:** `SELECT * FROM t LIMIT 10` hung for 300 s in 18 of 99 runs on three nodes.

**Cause:** Before it returns a part of a result, the coordinator waits for a message from every node. When its own rows met the limit, it
closed the exchange, and the other fragments ended without sending anything.

**Fix:** A fragment that ends without having sent rows to the coordinator sends an empty message.

**Cost:** One message in that case. A lookup still takes one each way.

**Test:** `QueryLifecycleTest.limitEndsWhenCoordinatorHasItsRowsBeforeAnOwnerStarts` forces the order, and times out without the fix.
