# A nested date parameter kept its offset

**Found by:** an independent model tester.

**How it showed:** With pgjdbc's `setDate` in Berlin, `date_trunc('month', CAST(? AS TIMESTAMP))` gave February for March 1. In New York, `d < coalesce(?, date_trunc('month', d)) + INTERVAL '1 day'` selected a day too many.

**Cause:** The parameter was the client's local midnight until it met a time that is computed from dates. That step recognized it only directly, or in a choice.

**Fix:** A first patch added casts and choices in `date_trunc`, `extract` and `date_diff`. Now [every time has PostgreSQL's type](../client-dates.md), and is converted where two types meet. `t >= CAST(? AS DATE)` is therefore the local midnight too, and no longer that of UTC.

**Test:** `PostgresMixedTimesTest`, `PostgresClientDateTest`.
