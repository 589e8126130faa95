# After a refused `BEGIN`, a script's changes committed one by one

**Found by:** an independent model tester.

**How it showed:** psql continued after the 0A000 of `BEGIN ISOLATION LEVEL REPEATABLE READ`. The script's `DELETE` committed, and its `ROLLBACK` undid nothing.

**Cause:** The modes were applied before the transaction began.

**Fix:** The transaction begins first, so the refusal leaves it failed.

**Test:** `PostgresProtocolTest.startsFailedTransactionIfItsModeIsRefused`.
