# A declared but unused parameter was refused

**Found by:** a model tester, by reading the code; a test then showed it on 0.4.0.

**How it showed:** `SELECT $2` with three declared parameters failed with "The statement has 2 parameters, but 3 values are bound".

**Cause:** All values of a Bind message went to the planner.

**Fix:** Only those up to the highest number in the statement do.

**Cost:** None.

**Test:** `PostgresComparisonTest.psycopgGetsSameAnswers`.
