# Closing a JDBC connection made an open result return other rows' values

**Found by:** an independent model tester of the clients and connectors.

**How it showed:** In 8 of 245 closes from another thread, as a pool makes them, a getter returned a value of another row.

**Cause:** Arrow's `close` freed the batch's direct buffers while a getter was reading them.

**Fix:** Closing first fails the execution and waits for its running call. Buffers are then freed under the monitor that getters hold.

**Cost:** One uncontended lock for each getter. Not measured.

**Test:** `ResultSetTest`: `freesBuffersOnlyAfterRunningGetter` and `failsWaitingReadInsteadOfEndingResultOnClose`. They were not run without the fix.
