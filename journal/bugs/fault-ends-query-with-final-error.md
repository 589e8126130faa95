# A fault ended a query with a final error

**Found by:** a model developer, by reading the [fix that counts failed attempts toward the timeout](repeated-query-exceeds-timeout.md).

**How it showed:** On two nodes with `--query-timeout-seconds=40`, a query whose other owner was killed after 25 s ended with `OUT_OF_RANGE`.
That error tells a client to narrow its query, although no attempt had had the whole timeout.

**Cause:** Every timeout of the engine had one error code. That included the 30 s in which the planner reads a table's statistics.

**Fix:** A timeout that failed attempts have shortened, and that of statistics, are `UNAVAILABLE`. The coordinator does not repeat either.

**Not changed:** A first attempt that waits for an unreachable owner for its whole timeout still ends with `OUT_OF_RANGE`.

**Cost:** A client may repeat a query that is too slow anyway. The repeat then gets `OUT_OF_RANGE`.

**Test:** `QueryLifecycleTest.earlierAttemptsCountTowardTimeout`, which expected the wrong code, `timeoutOfStatisticsIsRetriableOnlyByClient` and
`GroupQueryRunnerTest`. All fail without the fix. The query above now ends with `UNAVAILABLE` after 42 s, in one run.
