# JDBC's `cancel`, timeout and `close` did not stop a write

**Found by:** an independent model tester of the clients area.

**How it showed:** A cancelled `DELETE` removed its rows 26 s after the connection was closed.

**Cause:** The driver only interrupted the waiting thread, and the `DoPut` call stayed open.

**Fix:** Each execution has a gRPC context, which its first failure cancels. The commands of a batch share one, so that a cancellation between two of them counts.

**Cost:** None known.

**Test:** `SilentNodeTest.cancelsWriteOnNode` waits for the cancellation on a fake node. The test was not run without the fix.
