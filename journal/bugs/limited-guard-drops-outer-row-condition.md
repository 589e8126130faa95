# `x = 0 OR ...` and `abs(x) > 0 AND ...` did not guard from the fourth subquery on

**Found by:** an independent model tester of the query fixes.

**How it showed:** Four select items of the form `CASE WHEN o.quantity = 0 OR NOT EXISTS (...) THEN NULL ELSE (SELECT amount / o.quantity ...) END` failed
with a division by zero, and so did `WHEN abs(o.quantity) > 0 AND EXISTS (...)`. Release 0.2.0 guards no subquery, and fails too.

**Cause:** A [limited guard](plain-guard-after-subquery-guards-is-dropped.md) omitted a whole earlier branch, or a whole negation, that read a
subquery. It also omitted every operand of an `AND` that could overflow.

**Fix:** Such a branch or negation keeps its disjuncts on the outer row. An operand is omitted only if it fails for ordinary values and follows a
subquery, which may protect it. 600 generated queries with five to seven guarded subqueries each equal DuckDB's results.

**Cost:** In `EXISTS (...) AND x * y > 0`, a limited guard computes the product for every row, so it can overflow. The manual promises no order of
conditions. A later `WHEN` that can fail is still omitted, which belongs to [the open bug](case-does-not-guard-every-subquery.md).

**Test:** Four more cases of `SelectTest.conditionOnOuterRowGuardsAfterConditionOnSubquery`, which fail without the fix.
