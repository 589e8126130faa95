# A valid parameter value failed a prepared query

**Found by:** an independent model tester (`v4_postgres/parameter_value_fails_prepared_query`), with pgjdbc.

**How it showed:** `coalesce(quantity, ?)` with `setLong` failed with 0A000 for 5,000,000,000 after six executions with 1, which aborted the transaction.

**Cause:** The planner saw only values, so an `int8` 1 was an `INT`, and a NULL had no type.

**Fix:** `DeclaredParameter` carries the declared type to the planner. `StatementDescriber` announces `numeric` where text or a float gives it for some value; NaN is then sent as a `numeric`.

**Cost:** As in PostgreSQL, a NULL that is declared as an integer is no longer accepted for a date. Describing a statement with text or a fraction in its select list can bind it twice more.

**Test:** `PostgresComparisonTest.preparedExpressionHasOneTypeForAllValues`, `floatParameterTakesEveryValue` and `textParameterTakesEveryNumber`.
