# psycopg 3 could not bind a timedelta

**Found by:** an independent model tester.

**How it showed:** `now() - %s` failed with "The type with OID 1186 is not supported".

**Cause:** `interval` was no parameter type.

**Fix:** It is one in both formats. Arrays, which the report also names, remain unsupported.

**Cost:** None.

**Test:** `PostgresComparisonTest.psycopgGetsSameAnswers`.
