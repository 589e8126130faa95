# CASE did not guard a subquery with a constant zero divisor

**Found by:** an independent model tester, as a lead.

**How it showed:** `CASE WHEN id > 5 THEN (SELECT sum(n / 0) FROM t) END` failed with a division by zero, although no row took the branch. A
bound parameter is such a constant too.

**Cause:** `Calls.isPartial` assumed that a call with a constant last argument cannot fail, so the subquery got no guard.

**Fix:** A zero divisor, a zero position of `split_part` and a negative length of `substring` count as arguments that can fail.

**Cost:** None for other constants.

**Test:** Five cases of `SelectTest.conditionalGuardsSubquery`, which fail without the fix.
