# A JDBC timeout or `close` waited for another query of the connection

**Found by:** an independent model tester.

**How it showed:** Beside a slow query, `SELECT 1` with a timeout of 1 s returned after 8.1 s.

**Cause:** Arrow's driver reads all streams of a connection on one thread, and a queued read cannot observe its cancellation.

**Fix:** Each connection has a cached thread pool.

**Cost:** One thread for each concurrent read. The property `threadPoolSize` has no effect.

**Test:** `SilentNodeTest.runsAndTimesOutQueriesWhileAnotherReadBlocks`.
