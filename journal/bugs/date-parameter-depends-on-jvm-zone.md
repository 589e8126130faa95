# pgjdbc's setDate selected other rows of a DATE column outside UTC

**Found by:** an independent model tester.

**How it showed:** In America/New_York, `DELETE ... WHERE due_date + INTERVAL '30 days' < ?` removed one day more than PostgreSQL.

**Cause:** pgjdbc sends `2024-03-01 -05` without a type. Beside any `TIMESTAMP` that became the local midnight, while the dates of a column become midnight in UTC. PostgreSQL has both in the session's zone.

**Fix:** The planner gets a `DateWithOffset`. It is the local midnight beside an instant, and midnight in UTC beside a time that is computed from dates, which `ColumnAllocator` tracks through subqueries and aggregates. Always dropping the offset would have moved the bounds of `timestamp_column >= ?`.

**Cost:** None measured. The first version [dropped the offset too early](date-parameter-loses-offset.md).

**Test:** `PostgresComparisonTest.dateParameterSelectsSameRowsInEveryZone`.
