# A statement's timeout ended another open portal

**Found by:** an independent model tester by reading, and another on real processes (`timeout_ends_other_open_cursor`).

**How it showed:** After `ROLLBACK TO` a savepoint, a result that was opened before it failed with 58000 if a statement had timed out in between.

**Cause:** All queries of a connection shared one cancellable context while any portal was open.

**Fix:** Each message has its own context. A cancellation ends that one, and that of the portal which the message continues.

**Test:** `PostgresProtocolTest.timeoutLeavesOtherPortalOpen`.
