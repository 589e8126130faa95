# A guard's precondition failed for a row that WHERE excluded

**Found by:** an independent model tester of the last fixes.

**How it showed:** `SET p = CASE WHEN 100 / q > 1 THEN (subquery) END WHERE q <> 0` failed with a division by zero in 30 of 100 executions beside concurrent writes. No release had it.

**Cause:** The owner evaluated the [guard's precondition](guarded-subquery-update-stores-null.md) before the statement's condition.

**Fix:** The guards of assignments are evaluated only for rows that satisfy the condition.

**Cost:** Such a statement evaluates its condition twice.

**Test:** `UpdateExecutionTest.guardIsNotEvaluatedForRowThatNoLongerMatches`.
