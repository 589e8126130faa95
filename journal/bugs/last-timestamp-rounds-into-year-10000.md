# The last time of year 9999 was rounded into year 10000

**Found by:** an independent model tester, as a regression of [exact numbers](../exact-numbers.md) before its release.

**How it showed:** After storing `'9999-12-31 23:59:59.9999999'`, the end marker of .NET and SQL Server, psycopg2 and pyarrow could not read the row.

**Cause:** Text had begun to be rounded to microseconds, as in PostgreSQL.

**Fix:** The cast truncates where rounding would reach year 10000. A time that is not text is truncated, as in 0.4.0.

**Cost:** That one microsecond differs from PostgreSQL.

**Test:** `ExactValuesTest`, and `write_special_values` in `compare_psycopg.py`.
