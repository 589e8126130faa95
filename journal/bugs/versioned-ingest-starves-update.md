# Ingest into a table with a version column starved a one-row UPDATE

Found by an independent model tester of the DML area. The statement took 43 s, until the ingest stopped.

**Cause.** While it compared one round of writes in the background, the next round began, and deferred it again. That never
counted as a conflict.

**Fix.** Only the first comparison runs beside other writes. The writes that arrive meanwhile are compared exclusively.

**Cost.** Writes wait for that second comparison.

**Test.** `MutationConflictTest.finishesStatementWhileLargeVersionedBatchesArrive`. It fails without the fix.
