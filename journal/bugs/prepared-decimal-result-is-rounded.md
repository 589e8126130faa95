# From its fifth execution on, a pgjdbc query returned rounded decimals

**Found by:** an independent model tester (`v4_postgres/prepared_decimal_result_is_rounded`).

**How it showed:** `SELECT price * ?` gave 21.639175 four times, and then 21.64.

**Cause:** The RowDescription had the scale for one value of the parameter. pgjdbc keeps it, and rounds every later result to it.

**Fix:** A statement with a parameter in a select list or `VALUES` announces no scale. For any other, a changed scale counts as a changed result type, as after the replacement of a table.

**Cost:** `getScale` gives 0 for all columns of the former statements.

**Test:** `PostgresComparisonTest.preparedQueryKeepsScaleBesideUndeclaredParameter`, `preparedExpressionHasOneTypeForAllValues` and `preparedQueryNoticesChangedScale`.
