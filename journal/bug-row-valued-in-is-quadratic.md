# A row-valued IN on nullable columns was quadratic

**Found by:** an independent model tester of the query fixes.

**How it showed:** `(a, b) NOT IN (SELECT ...)` on 300,000 rows without any NULL reached a timeout of 12 s.

**Cause:** The join that finds comparisons whose result is NULL had no key.

**Fix:** For up to three nullable columns there is one join for each subset that holds the NULLs, keyed by the other columns, on the
subquery's distinct rows. With more columns or a large subquery, one join compares only the pairs of rows that have a NULL. A correlated
subquery gets the columns that cannot be NULL as further keys. Three such queries took 1.6 to 7 s on an overloaded machine, and 2,500 random
ones equal SQLite's results.

**Cost:** The subquery is read up to eight times instead of twice. With four nullable columns and many NULLs, the time is still quadratic,
up to the timeout.

**Test:** `SelectTest.rowValuedInOfNullableColumnsNeedsNoNestedLoop`, which fails without the fix.
