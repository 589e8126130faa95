# pgjdbc's setDate missed a date among instants

**Found by:** reading the [fix of its offset](date-parameter-loses-offset.md).

**How it showed:** In America/New_York, an equality with the parameter misses the row of that date if the other side is a column of a subquery with dates and instants, or `coalesce(d, t)` in a select list, in `HAVING` or before `IN`.

**Cause:** The session has no zone, so a date that becomes a `TIMESTAMP` is midnight in UTC. The parameter is the local midnight beside any value that can be an instant.

**Fix:** A statement in which the parameter meets such a value is [bound again](../client-dates.md), and its mixes then convert their dates in the client's zone. Parameters with two different fixed offsets are refused there.

**Test:** `PostgresMixedTimesTest`, `PostgresClientDateTest`.
