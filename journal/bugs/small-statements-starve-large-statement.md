# Small statements starved a statement above 64 MiB on a very busy pool

**Found by:** the authors, as a limit of [the queue of writes](../write-queue.md#position-and-priority). It has no reproduction case.

**How it showed:** Each sort waited over a minute for the pool, beside point statements on the same rows. The large statement had a conflict after every sort, until its timeout.

**Cause:** Its priority outlasted a wait for the pool by at most a minute, so that a dead pool or coordinator did not stop the small statements.

**Fix:** The priority lasts twice the wait that has cost the statement a conflict, however long that was. The coordinator's renewals of its begin record now extend it, by 10 s at a time, so it ends sooner than
before if that node is paused or cut off. No result depends on a priority, and the check for conflicts is unchanged.

**Cost:** If the pool stops after it has sorted a statement's rows once, other statements on its tables wait for twice that earlier wait, until the large one's query timeout at most. They can then reach their own timeout.
Blind writes and queries do not wait.

**Test:** In `WriteProgressTest`, `bulkStatementCommitsIfPoolDelayExceedsOneMinute` and `bulkStatementCommitsIfPoolDelayIsJustBelowQueryTimeout`. In `WriteQueueTest`,
`priorityOfBulkStatementEndsAfterTwiceItsEarlierWait` and `priorityOfBulkStatementEndsWhenItsCoordinatorIsCutOff`.
