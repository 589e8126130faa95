# A float parameter did not equal its decimal

**Found by:** an independent model tester, as a lead.

**How it showed:** `WHERE price = ?` with `setFloat(1, 19.99f)` found no row with the `DECIMAL` 19.99. The manual makes a floating-point
parameter beside an exact number the shortest decimal that identifies it, whatever type carries it.

**Cause:** The JDBC driver, the Java client and the reader of Arrow parameters widened the float to a double, whose shortest decimal is
19.989999771118164.

**Fix:** A parameter stays a float until the planner knows the type beside it. Beside a `DOUBLE` it is still widened, so that it matches the
rows that a float wrote earlier. Sending the float's text as a double would have broken that. A float above 2^24 keeps all its digits.

**Cost:** One field in `SqlValue` and one suffix in tagged text, which older nodes ignore. A request's fingerprint is unchanged. A float
whose binary value has more digits than identify it is stored in a `DECIMAL` without them: 1234567.25f becomes 1234567.2, as in `load`.

**Kept after review:** 1234567.2f and 1234567.25f are one float, so no rule restores both. Its cast to `DECIMAL(12, 2)` gives 1234570.00 in
PostgreSQL 15 and 1234567.28 in DuckDB 1.5.1. Taking the binary value wherever it fits the scale would store 9999.99f as 9999.990234375.
`FlightSqlProtocolTest.floatStoredInDecimalEqualsSameParameter` checks that the parameter finds the row that it wrote.

**Test:** `JdbcDriverTest.floatIsItsShortestDecimalBesideExactNumberAndKeepsItsValueBesideDouble` and
`FlightSqlProtocolTest.floatBesideDecimalIsItsShortestDecimalAndHasFingerprintOfDouble`. Both fail without the fix.
