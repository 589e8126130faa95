# Constant folding and an UPDATE ran without a timeout

**Found by:** an independent model tester, by reading.

**How it showed:** With a timeout of 12 s, a `SELECT` with nested `replace` calls on parameters of 1 MB, and an `UPDATE` of one key with 120
`LIKE` patterns, had no result after 20 s. Each abandoned statement kept a CPU busy.

**Cause:** Both run outside the query engine, which had the only timeout. A shard's owner did not learn of a client's cancellation.

**Fix:** Binding, folding and each [check of rows](update-timeout-after-commit-never-ends.md) on an owner check a `StatementTimer`. The coordinator forwards a cancellation to the owners
that check a statement's rows, which changes nothing. Work of less than 1 s ignores a cancellation, and so does the application of a
committed statement. Both statements now fail after about 13 s with an error that names the timeout, and the nodes are idle within 2.5 s of
a cancellation.

**Cost:** The evaluation of an `INSERT ... VALUES`, or the check of an `UPDATE` or `DELETE` on one shard, now fails after `--query-timeout-seconds`.

**Test:** `StatementTimeoutTest` and `MutationCancellationTest`, which fail without the fix.
