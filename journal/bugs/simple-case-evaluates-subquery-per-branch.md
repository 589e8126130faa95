# A simple CASE evaluated its subquery once for each WHEN

**Found by:** an independent model tester of query results.

**How it showed:** `DELETE ... WHERE CASE (SELECT status ... ORDER BY day LIMIT 1) WHEN 'open' ... WHEN 'paid' ... ELSE 'no orders' END =
'no orders'` deleted 526 of 5,000 customers in 0.2.0, although each had an open or a paid order. `BETWEEN` did the same.

**Cause:** The parser repeats the operand in each comparison, and each copy became a subquery with its own join. With ties, the joins
selected different rows.

**Fix:** Within one expression, the binder gives all copies of a subquery one placeholder, also inside an aggregate or a window.

**Cost:** None.

**Test:** `OptimizerTest.evaluatesOrderDependentSubplanOnce`, which fails without the fix. The script of the find returns no wrong row now.
