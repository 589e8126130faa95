# A cancelled `COMMIT` above 64 MiB kept waiting for the pool

**Found by:** an independent model tester.

**How it showed:** With the executor paused, it was still listed 15 s after `query cancel`, and its client still waited. Nothing committed.

**Cause:** The bulk commit's wait checked only the connection.

**Fix:** It checks the listed `COMMIT` too.

**Test:** `BulkWaitTest.endsWithCancellationOfCommit`.
