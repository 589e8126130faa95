# A crash of the log's leader fails a transaction whose result a feed has changed

**Found by:** the authors, as a limit of [the access history](../access-history.md). It has no reproduction case.

**How it shows:** A transaction runs `INSERT ... SELECT sum(...)`, a feed adds a row to the source, and the leader is killed. `COMMIT` gets 40001, although a feed's rows are no conflict.

**Cause:** The statement returns another row when it is evaluated again. That counts as a conflict, because a killed leader leaves no history that could show a feed to be its only cause.

**Open.** A repeat of the transaction succeeds.

**Test:** `LeaderChangeTransactionTest.crashKeepsTransactionWhoseResultOnlyFeedHasChanged`, an expected failure. If the feed leaves the result unchanged, `crashKeepsTransactionWhoseResultNoFeedHasChanged` passes.
