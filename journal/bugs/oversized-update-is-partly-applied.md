# An UPDATE that made one row exceed 64 MiB changed the other shards and never ended

Found by an independent model tester. `UPDATE t SET c0 = a, ..., c89 = a`, with 1 MB in one row's `a`, changed 5 of 10 rows,
and every repeat answered `UNAVAILABLE`.

**Cause.** The check covered each value but not the row. The limit of a log entry was met only after the record was
committed. Several rows that grew in one batch could exceed it in the same way.

**Fix.** A row that does not fit in an entry is invalid for the statement, so the check refuses it. A batch of changes above
16 MiB is halved, and a single row above that size is a part of its own.

**Cost.** A changed row above 32 MiB is encoded once more at each evaluation.

**Test.** `StatementRecordsTest.updateThatMakesOneRowTooLargeChangesNothing`. It fails without the fix.
