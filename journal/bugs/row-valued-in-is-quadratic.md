# A row-valued IN on nullable columns was quadratic

**Found by:** an independent model tester of the query fixes.

**How it showed:** `(a, b) NOT IN (SELECT ...)` on 300,000 rows without any NULL reached a timeout of 12 s.

**Cause:** The join that finds comparisons whose result is NULL had no key.

**Fix:** Its key is now whether the outer row has a NULL, so it compares only the pairs of rows that have one. The columns that cannot be
NULL are further keys. A first fix had one join for each subset of the nullable columns, which is linear for any NULLs. It was undone,
because it exceeded the memory and depth limits for queries that 0.2.0 answers.

**Cost:** The time still grows with the rows that have a NULL on one side times all rows of the other, up to the timeout.

**Test:** `SelectTest.rowValuedInOfNullableColumnsNeedsNoNestedLoop`, which fails without the fix.
`SelectTest.fortyRowValuedNotInPredicatesFitPlanDepthLimit` covers the depth limit; it was not run against the first fix.
