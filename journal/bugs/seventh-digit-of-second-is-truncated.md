# A seventh digit of a second was truncated

**Found by:** a model tester, by reading the code; a test then showed it on 0.4.0.

**How it showed:** `'23:59:59.9999996'` became 23:59:59.999999, where PostgreSQL gives the next day.

**Cause:** The cast truncated to microseconds.

**Fix:** It rounds the fraction as PostgreSQL does, half to even as a double.

**Cost:** Such text can now be another key than the one that 0.4.0 stored for it.

**Test:** `PostgresComparisonTest.timestampIsRoundedToMicroseconds`.
