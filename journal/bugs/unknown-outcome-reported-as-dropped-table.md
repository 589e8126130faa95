# A committed transaction is reported as failed after the drop of one of its tables

**Found by:** an independent model tester, in 2 of 9 trials.

**How it showed:** A PostgreSQL transaction changed two tables. Its node missed the leader's response, and another client dropped one of the tables. The client got 40001 and repeated a transaction that was committed.

**Cause:** The node replaced any error by `NOT_FOUND` if a written table was dropped. That dates from records of one table, whose outcome then no longer mattered.

**Fix:** An unknown outcome stays `UNAVAILABLE`.

**Test:** `StatementRecordsTest.unknownOutcomeStaysUnknownAfterTheDropOfOneWrittenTable`.
