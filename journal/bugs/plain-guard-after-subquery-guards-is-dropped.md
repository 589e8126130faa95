# A condition on the outer row stopped guarding after three subquery guards

**Found by:** an independent model tester of the query fixes.

**How it showed:** Four select items of the form `CASE WHEN EXISTS (...) AND o.quantity <> 0 THEN (SELECT amount / o.quantity ...) END` failed with a
division by zero, and three did not. Release 0.2.0 guards no subquery, and fails too.

**Cause:** The [limit on chained guards](guarded-division-subqueries-triple-plan.md) kept only the conditions before the first one that reads a
subquery. It dropped all later ones, also those that read only the outer row.

**Fix:** A limited guard also keeps the later conditions that read no subquery and cannot fail. [Other forms](limited-guard-drops-outer-row-condition.md)
needed another fix.

**Cost:** None measured.

**Test:** `SelectTest.conditionOnOuterRowGuardsAfterConditionOnSubquery`, whose three cases for this bug fail without the fix. The finder's script passes.
