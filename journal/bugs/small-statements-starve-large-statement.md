# Small statements starve a statement above 64 MiB on a very busy pool

**Found by:** the authors, as a limit of [the queue of writes](../write-queue.md#limits). It has no reproduction case.

**How it shows:** Each sort waits over a minute for the pool, beside point statements on the same rows. The large statement has a conflict after every sort, until its timeout.

**Cause, still open:** Its priority outlasts a wait for the pool by at most a minute, so that a dead pool does not stop the small statements.

**Test:** `WriteProgressTest.bulkStatementCommitsIfPoolDelayExceedsOneMinute`, an expected failure. With a wait of 50 s, `bulkStatementCommitsIfPoolDelayIsBelowOneMinute` passes.
