# A transaction above 64 MiB never committed beside a feed of other keys

**Found by** an independent model tester: `v4_bulk/feed_starves_large_transaction`.

**Symptom.** A `DELETE` and a `COPY` of 73 MiB failed with 40001 in 20 of 20 attempts, while a feed inserted other keys.

**Cause.** The leader has no key hashes of such a write, so any write to its table was a conflict. A statement then gets another evaluation. A transaction got none.

**Fix.** A transaction fails at once only for a common key. Otherwise its node evaluates its statements again, with priority, and commits the same rows if no row that they read has changed. See [the design](../write-queue.md#transactions).

**Cost.** A transaction keeps its statements, up to an eighth of its memory limit. Beyond that, such a conflict still gives 40001. So does a feed that adds rows to what a statement has read.

**Test.** `TransactionConflictTest` and `WriteProgressTest.bulkTransactionCommitsBesideFeed`.
`TransactionMemoryLimitTest.commitsStatementsBeyondEighthOfMemoryLimit` is an expected failure.
