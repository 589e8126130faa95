# A row-valued NOT IN exceeded the memory limit and the plan depth

**Found by:** an independent model tester of the query fixes.

**How it showed:** `(a, b, c) NOT IN (subquery)` of 3 rows against 2M exceeded a query's memory limit of 291 MB, and 40 such predicates exceeded the
depth of 400 operators. Release 0.2.0 answers both. No release had it.

**Cause:** The first fix of the [quadratic row-valued IN](row-valued-in-is-quadratic.md) added a join for each subset of the nullable columns.
Each of the seven had its own scan and `DISTINCT` of the whole subquery.

**Fix:** One join, without a `DISTINCT`, compares only the pairs of rows that have a NULL.

**Cost:** The time grows with the rows that have a NULL on one side times all rows of the other.

**Test:** `SelectTest.rowValuedNotInKeepsNoDistinctCopiesOfItsSubquery` and `fortyRowValuedNotInPredicatesFitPlanDepthLimit`, which fail without the
fix. They check the plan. The finder's script, which has the 2M rows, passes.
