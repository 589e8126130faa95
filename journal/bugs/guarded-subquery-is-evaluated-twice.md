# A guarded subquery had two values for one row

**Found by:** an independent model tester of query results.

**How it showed:** `coalesce(list_price, nullif((SELECT amount / quantity ... ORDER BY day LIMIT 1), 0))` returned and stored 0 in 10 to 18%
of the rows when `day` had ties. No release had it.

**Cause:** A subquery that can fail was joined once for each guard. `nullif` uses it under two, and the two joins selected different rows.

**Fix:** A use takes the value of an earlier one whose guard its own implies. Otherwise the subquery is joined again, and if it depends on
the order of rows, a row that satisfies an earlier guard keeps that earlier value.

**Cost:** None; most such plans are smaller.

**Test:** `OptimizerTest.evaluatesOrderDependentSubplanOnce` and `SelectTest.subqueryHasOneValueUnderTwoGuards`, which fail without the fix.
The script of the find returns no wrong row now.
