# An UPDATE stored NULL for a guarded subquery

**Found by:** an independent model tester of the query fixes.

**How it showed:** `SET price = CASE WHEN is_active THEN (subquery) ELSE -1 END`, beside an `UPDATE` of `is_active`, stored NULL in 89 of 100 executions. No release had it.

**Cause:** Two fixes combined. The query evaluates a guarded subquery only for rows whose guard held in its snapshot, and the owner evaluates the `CASE` on the current row. A row that had changed its branch took the placeholder NULL.

**Fix:** Each guard is a precondition: if it holds on the current row, it must have held in the query. Otherwise the row is evaluated again.

**Other attempts and options:** Comparing the guard's columns would also evaluate rows again whose branch is unchanged, as under concurrent increments.

**Cost:** One more argument for each guard.

**Test:** Two cases of `ConcurrentMutationsTest.changesTheCurrentVersionOfEveryRowOnce`.
