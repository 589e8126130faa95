# pgjdbc's setDate misses a date among instants (open)

**Found by:** reading the [fix of its offset](date-parameter-loses-offset.md).

**How it showed:** In America/New_York, an equality with the parameter misses the row of that date if the other side is a column of a subquery with dates and instants, or `coalesce(d, t)` in a select list, in `HAVING` or before `IN`.

**Cause:** The session has no zone, so a date that becomes a `TIMESTAMP` is midnight in UTC. The parameter is the local midnight beside any value that can be an instant.

**Attempts:** On paper only. `DateParameters.alignAlternatives` moves the dates of a choice to the parameter's zone, but a moved expression no longer equals its grouping key, each element of an `IN` list can need another zone, and a subquery's column does not record which rows were dates. A whole fix converts every date of the statement in the client's zone, of which the parameter has only one offset.

**Test:** `@ExpectedFailure`: four tests of `PostgresMixedTimesTest`.
