# A zero written as `0E-18` rounded the other rows of an UPDATE

**Found by:** an independent model tester (`v4_sql/exponent_literal_rounds_stored_decimals`), with psycopg2.

**How it showed:** `UPDATE ... FROM (VALUES (1, 0E-18), (2, 9007199254740993))` stored 9007199254740992. psycopg2 writes the zero of a plain `NUMERIC` column that way.

**Cause:** The literal was a `DOUBLE` except in a list of special cases, so the whole `VALUES` column became one.

**Fix:** A literal with an exponent is a `DECIMAL`, and the special cases are deleted ([options](../exact-numbers.md)).

**Cost:** `x * 1e0 / y` is now exact, and fails for a zero divisor.

**Test:** `DecimalDigitsTest.exponentLiteralKeepsDigits`, `PostgresComparisonTest.statementStoresSameValuesInEverySpelling` and `psycopgGetsSameAnswers`.
