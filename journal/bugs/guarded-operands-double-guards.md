# Each guarded IN, ANY or ALL doubled the later guards

**Found by:** a model developer, who followed a lead that planning about 23 guarded subqueries is very slow.

**How it showed:** A `CASE` with 16 conditions such as `10 / d IN (SELECT ...)` was refused for expanding to over 200,000 operators. That limit
prevented a stall. No release had the bug.

**Cause:** An operand that can fail is wrapped in its guard. For an uncorrelated subquery the operand is also part of the subquery's value, and the
guard of each later branch contains all earlier values.

**Fix:** Only the copy in a join's condition has the guard. The value is evaluated inside its branch anyway.

**Not changed:** `IN`, `ANY` and `ALL` that are nested in each other still multiply the plan at each level, and reach the limit from 9 to 16 levels.

**Cost:** None.

**Test:** `SelectTest.longChainOfGuardedOperandsStaysWithinLimits`, whose four uncorrelated cases fail without the fix. On two nodes, 23 such
conditions now run, and 1,200 random statements with guarded operands gave the same results as before.
