# A busy connection kept a stopping node running

**Found by:** a rolling restart beside clients that run one transaction after another, written to check `v4_history/leader_sigterm_fails_open_transactions`.

**How it showed:** Five of ten stops took 23 to 56 s instead of 3 s. Three reached the grace period of 55 s, and closed five connections inside a transaction.

**Cause:** A stopping node polled for idle PostgreSQL connections. Such a client is idle for less than a millisecond at a time.

**Fix:** A connection of a stopping node closes itself, with 57P01, directly after the message that has made it idle.

**Test:** `PostgresShutdownTest.commitsOpenTransactionAndStartsNoOther`.
