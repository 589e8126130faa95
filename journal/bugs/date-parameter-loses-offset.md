# pgjdbc's setDate lost its offset before it met an instant

**Found by:** an independent model tester, as a regression of [exact numbers](../exact-numbers.md) before its release.

**How it showed:** In America/New_York, `t >= coalesce(?, ...)`, and a comparison with a `UNION` of dates and times, selected a row of the day before.

**Cause:** The offset was dropped beside the first zoneless time, also an alternative whose result then met an instant. A `UNION` took its kind from its first input, and every constant at midnight in UTC counted as zoneless.

**Fix:** `DateParameters` keeps the local midnight through casts and choices, and drops the offset only in a comparison or a cast to `DATE`. A `UNION` is zoneless if all inputs are, and text with a zone is an instant. Outside select lists and `HAVING`, each branch of `coalesce(d, t)` is compared by its own kind.

**Cost:** Not measured. As in 0.4.0, the dates in a subquery's column that also has instants count as midnight in UTC ([open](date-parameter-misses-date-among-instants.md)).

**Test:** `PostgresComparisonTest.dateParameterSelectsSameRowsInEveryZone`.
