# A decimal parameter above the range of `DOUBLE` became infinity

**Found by:** an independent model tester.

**How it showed:** `setObject(1, new BigDecimal("1e400"), Types.DOUBLE)` stored `Infinity`. So did the same value as a decimal parameter for a `DOUBLE` column, and `getDouble` returned it for the text `1e400`.

**Cause:** The driver and the node's cast used `BigDecimal.doubleValue()` without checking for overflow. Only the node's cast of text had the check.

**Fix:** Both refuse the value. An infinite `Double` or `Float` is still accepted.

**Failed attempts:** None.

**Cost:** A comparison of a `DOUBLE` with such a parameter also fails, as it does with the same value as text. 1e-400 still rounds to 0.

**Test:** `JdbcDriverTest.driverRefusesNumberThatOverflowsDouble` and `nodeRefusesDecimalParameterThatOverflowsDouble`. Both fail without the fix.
