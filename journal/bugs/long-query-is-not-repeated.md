# A long query failed when its shard moved before its first row

**Found by:** reading the code behind the promise that a query in flight finishes.

**How it showed:** A query that had run or been queued for 30 s failed at once if a shard had moved or
an owner stopped, with the false message that the shard had been unavailable for 30 s.

**Cause:** The 30 s for repeats counted from the start of the first attempt.

**Fix:** They start anew after an attempt of 10 s or more, unless that attempt waited for the log or the query's timeout has passed.

**Cost:** A repeated query does its work again, [within its timeout](repeated-query-exceeds-timeout.md).

**Test:** `QueryRetryWindowTest.repeatsQueryWhoseShardMovesAfter30Seconds`, which fails without the fix. On two nodes, a query whose
other owner stopped after 33 s failed before the fix and returns its result now, once each.
