# A nested date parameter keeps its offset (partly open)

**Found by:** an independent model tester.

**How it showed:** With pgjdbc's `setDate` in Berlin, `date_trunc('month', CAST(? AS TIMESTAMP))` gave February for March 1. In New York, `d < coalesce(?, date_trunc('month', d)) + INTERVAL '1 day'` selects a day too many.

**Cause:** The parameter is the client's local midnight until it meets a time that is computed from dates. That step recognized it only directly, or in a choice that is compared.

**Fix:** `date_trunc`, `extract` and `date_diff` of days also recognize it in a cast or a choice. **Open:** it keeps its offset in a choice to which an interval is added, and through a subquery's column. Those need the offset in the expression's type; see [the related bug](date-parameter-misses-date-among-instants.md). `setObject(LocalDate)` has no offset.

**Test:** `PostgresMixedTimesTest.readsFieldsOfNestedDate`. `matchesDateInChoiceWithInterval` and `matchesDateInChoiceOfSubquery` are expected failures.
