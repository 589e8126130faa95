# An aggregate of an outer untyped NULL column belonged to the wrong query

**Found by:** an independent model tester (`v4_followups/aggregate_of_outer_null_returns_many_rows`).

**How it showed:** `SELECT (SELECT count(z.x)) FROM (SELECT NULL AS x FROM t) z` gave a row for each row of `t`.

**Cause:** The owner was selected from the bound argument, in which a NULL had replaced the column. `CASE WHEN id > 0 THEN NULL END` lost its column too.

**Fix:** The owner is also selected from the columns to which names were resolved.

**Cost:** None.

**Test:** `ExactValuesTest.returnsExactValue`.
