# A second attempt of an UPDATE that met a conflict ended it with PARTLY_APPLIED

Found by an independent model tester. Under conflicting writes, an `UPDATE` on several shards with a subquery or join often
ended with `PARTLY_APPLIED` if it was sent to two nodes at once, and completed if it was sent once. No release had it.

**Cause.** Rows that a shard skips are evaluated again, which needs their keys and the statement's `now()`. Only the attempt
that had made the record knew the time, and each shard gave the keys only to the attempt that reached it first. Any other
attempt committed the failure. So did an attempt that was cancelled or lost an owner during that evaluation.

**Fix.** The record has the time, so any attempt can plan the statement again. An owner keeps the skipped keys of its latest
statements in memory, and returns them to every attempt. An attempt with a request id that meets a retriable error leaves the
record to its repeat.

The error remains if the statement reads its own table, or if the keys are lost with a move of the shard or from the cache.
Storing them in the ledger would put up to 32 KiB for each statement into the manifest.

**Cost.** Up to 8 MiB of heap on each node.

**Test.** `ConcurrentMutationsTest.repeatEvaluatesSkippedRowsWithTimeOfFirstAttempt`. It fails without the fix.
