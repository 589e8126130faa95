# A repeated aggregation counted rows twice, or counted deleted rows

**Found by:** an independent model tester of the sql area.

**How it showed:** From its second run on, `SELECT lower(url), count(*) ... GROUP BY 1` counted 203,420 of 200,000 rows. With a text `max`,
deleted rows were counted and stored in the summary.

**Cause:** `SummarizedScan` abandoned a block by restarting its reader, while a `TextSlicer` above the reader still held slices of the last
batch.

**Fix:** The reader ends its split, and the task discards rows until the operators have ended too. Only then does it read the block again.
No other code restarts a reader before the end of its chain. Summaries are only in memory, so no wrong one survives a restart.

**Cost:** The rest of one batch is evaluated for nothing.

**Test:** `AggregationTest.abandonedSummaryLeavesNoSlicesOfItsBatch`; both cases fail without the fix.
