# `day - ?` failed with a type error for a bound NULL

**Found by:** an independent model tester, as a lead.

**How it showed:** `WHERE due_on > due_on - ?` was prepared and ran with 7, but failed with "A comparison cannot combine DATE and BIGINT" with NULL.

**Cause:** A NULL after `-` may be a date or a number of days. Preparing a statement tried both, but an execution always took a date.

**Fix:** When a row of parameters has such a NULL, the planner binds the statement with it as a date, and takes days or an interval if only
that is valid. Statements that were valid keep their types. The literal `NULL` stays a date, as in PostgreSQL.

`t + (? + INTERVAL 1 HOUR)` failed alike, because that NULL was always a time. It now follows the same rule.

**Cost:** Up to two more bindings of the statement for each such row. All such NULLs of a row have the same meaning.

**Test:** `SelectTest.nullParameterAfterTimeHasTypeThatStatementNeeds` and `nullParameterBeforeIntervalHasTypeThatStatementNeeds`, which fail without the fix.
