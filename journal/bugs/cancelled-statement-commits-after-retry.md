# `query cancel` succeeded, and the client's retry committed

**Found by:** an independent model tester.

**How it showed:** While the store was paused for 35 s, the command exited 0. The client then got `UNAVAILABLE`, repeated the `DELETE`, and deleted all rows.

**Cause:** After 1.5 s the command reported success for a statement that had sent no record. That statement still had to log its final error, which failed.

**Fix:** Only the end of a statement with a final error confirms its cancellation.

**Test:** `StatementCancellationTest.sendsNoRecordAfterCancellation`.
