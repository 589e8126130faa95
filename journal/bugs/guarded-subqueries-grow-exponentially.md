# The plan of a CASE or COALESCE grew exponentially with its subqueries

**Found by:** an independent model tester of the query fixes.

**How it showed:** A `coalesce` of eight lookups with `day - N` took 11.5 s on 20 rows, and ten were refused as too large. Release 0.2.0 answers in at
most 0.2 s. No release had it.

**Cause:** Any `+` or `-` on an outer column made a subquery need a guard, and a guard that reads earlier subqueries copies their joins.

**Fix:** A chance of overflow [needs no guard](guarded-subquery-is-quadratic.md). Subqueries that do need one have
[a limit on such copies](guarded-division-subqueries-triple-plan.md).

**Cost:** As in 0.2.0, `CASE` does not guard a subquery against an overflow.

**Test:** `SelectTest.plansManyCorrelatedSubqueriesThatCanOnlyOverflow`.
