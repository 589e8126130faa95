# Concurrent UPDATEs lost increments if a subquery stood inside coalesce or least

Found by an independent model tester of the DML area. 100 acknowledged increments left 31.

**Cause.** The query computed the whole expression around a subquery that might be skipped, so the owner compared every
column in it, and skipped a row that had changed.

**Fix.** The query returns only the joined columns, such as a subquery's value and its row count. The owner evaluates the
rest from the current row, including the check of that count. The same holds for a condition like `n > 0 OR EXISTS (...)`. A
row whose correlated columns changed is evaluated again; see [skipped-rows.md](skipped-rows.md).

**Cost.** None was measured. 500 random statements with nested subqueries wrote what the same `SELECT` returns.

**Test.** `ConcurrentMutationsTest.changesTheCurrentVersionOfEveryRowOnce`. It fails without the fix.
