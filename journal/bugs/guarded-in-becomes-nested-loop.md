# A guarded IN subquery became a nested loop

**Found by:** an independent model tester of the query fixes.

**How it showed:** `CASE WHEN ... WHEN (user_id, day - 1) IN (SELECT ...)` on 300,000 rows took 0.08 s in 0.2.0, and had no result in 20 s after the fix that lets `CASE` guard subqueries. No release had it.

**Cause:** The guard makes the operand NULL where it does not hold, so the planner took the operand for nullable and added the keyless join that finds NULL comparisons.

**Fix:** Nullability is decided from the operand without its guard. A row `IN` on nullable columns has [its own fix](row-valued-in-is-quadratic.md).

**Cost:** None.

**Test:** `SelectTest.guardedInOfKeyColumnsNeedsNoJoinWithoutKey`.
