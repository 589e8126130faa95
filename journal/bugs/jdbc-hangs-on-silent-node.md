# JDBC calls blocked without end on a silent node

**Found by:** an independent model tester of the clients area.

**How it showed:** `prepareStatement`, `ResultSet.next`, `getConnection` and `close` were blocked after 60 s, whatever timeouts were set.

**Cause:** Only executions had a timeout, and closing sent a request without a deadline.

**Fix:** Every request runs in an `Execution`, under the login, network and query timeouts. `abort` is implemented. Objects are closed in a cancelled gRPC context, so nothing is sent, and the node needs nothing. An error while closing is logged and cannot replace a timeout, as "Failed to close streams" did in unreleased work. The parameters that Arrow leaks on a failed close are freed.

**Cost:** Without a timeout a call still waits, as JDBC specifies.

**Test:** `SilentNodeTest` and `ResultSetTest`, against a fake node. Without the fix, the timeout test of `ResultSetTest` fails, and a run of both classes hangs. `JdbcDriverTest` expected `setNetworkTimeout` to be unsupported, and now expects it to refuse a negative value.
