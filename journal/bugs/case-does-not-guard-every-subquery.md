# CASE did not guard every subquery

**Found by:** the developers, while they added guards.

**How it showed:** A query fails with the error of a branch that no row takes, if that is an overflow in a subquery, is in a `WITH` query or
in a subquery's condition on its own columns, if the `CASE` reads both sides of a `FULL JOIN`, or if three guards of the clause have already
read earlier subqueries. No result is wrong.

**Cause:** A subquery is a join, which runs for all outer rows. A guard restricts it to the distinct outer values that need it, at the price
of a copy of the outer relation.

**Attempts:** Guards against overflow made queries [quadratic](guarded-subquery-is-quadratic.md) and plans
[exponential](guarded-division-subqueries-triple-plan.md). The target was then limited to what both PostgreSQL and DuckDB guard. DuckDB
1.5.1 failed 17 of 18 statements of the first four kinds, with the guarded error or as unsupported. It answered only the one with a constant
false condition, as Mergepool does. So no guard was widened.

**Fix:** Rows [carry their errors as values](../deferred-errors.md), and the guards are deleted.

**Test:** `DeferredErrorTest`, and five tests in `SelectTest` that fail without the fix: four whose names start with `conditional`, and
`longChainOfGuardedSubqueriesKeepsConditionsOnSubqueries`.
