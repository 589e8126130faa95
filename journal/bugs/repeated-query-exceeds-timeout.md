# A repeated query ran beyond its timeout

**Found by:** reading the code of the [fix that repeats long queries](long-query-is-not-repeated.md).

**How it showed:** On two nodes with `--query-timeout-seconds=40`, a query whose other owner was killed after 25 s ended after 67.5 s.

**Cause:** Each attempt had the whole timeout.

**Fix:** A failed attempt of 10 s or more counts toward the timeout of the next ones. Shorter attempts, waits for the log and the delays
between attempts do not, so that a failover does not use up a small timeout. The 30 s for repeats limit those.

**Cost:** A query whose attempts together exceed the timeout now fails [with `UNAVAILABLE`](fault-ends-query-with-final-error.md), even if one attempt alone would not.

**Not changed:** The single repeat after a node exceeds its share of a split row limit does not count the attempt before it.

**Test:** `QueryRetryWindowTest.countsOnlyLongAttemptsTowardQueryTimeout` and `QueryLifecycleTest.earlierAttemptsCountTowardTimeout`,
which fail without the fix. The query above now ends after 43.0 s (one run before the fix, one after).
