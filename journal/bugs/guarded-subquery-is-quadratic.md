# Guarded subqueries became quadratic, and their plans exponential

**Found by:** an independent model tester of the query fixes.

**How it showed:** A `CASE` around a daily average took over 20 s instead of 1 s. A `coalesce` of eight lookups with `day - N` took 11.5 s, and ten were refused. No release had it.

**Cause:** Any expression that could overflow made a subquery need a guard, which evaluates it for each distinct outer value and copies the earlier joins.

**Fix:** Only an expression that fails for ordinary values, such as a division by a column, needs one.

**Cost:** As in 0.2.0, `CASE` does not guard a subquery against an overflow. Subqueries that do need a guard have [a further limit](guarded-division-subqueries-triple-plan.md).

**Test:** `SelectTest.plansManyCorrelatedSubqueriesThatCanOnlyOverflow`.
