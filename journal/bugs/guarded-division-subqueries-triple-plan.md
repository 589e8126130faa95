# Each guarded subquery tripled the plan

**Found by:** an independent model tester of query results.

**How it showed:** A `coalesce` of seven correlated lookups with a division had 14,208 plan lines, and one of ten was refused. No release
had it.

**Cause:** A guard that reads earlier subqueries copies the relation with their joins, and every later subquery copied that larger relation.

**Fix:** A subquery copies the smallest relation that has the columns of its guard. After three guards of a clause have read earlier
subqueries, the later ones omit the conditions that do, and later ones that can fail. A first version omitted
all later ones, which a tester found. Ten lookups took 579 lines then. Sharing the relation was
not tried, because every pass of the optimizer visits each occurrence of a shared subplan.

**Cost:** Beyond those three, a subquery can fail for a row that an earlier subquery has decided, as in 0.2.0. See [the open
cases](case-does-not-guard-every-subquery.md).

**Test:** `OptimizerTest.planOfChainedGuardsGrowsLinearly`, which fails without the fix, and
`SelectTest.longChainOfGuardedSubqueriesKeepsConditionsOnOuterRow`.
