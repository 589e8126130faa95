# A refused RENAME renamed another table when it was sent again

Found by an independent model tester of the DML area. After `ALREADY_EXISTS`, the same request renamed the table that had had
the name at its first attempt.

**Cause.** The record was committed with the table's id before the catalog refused the change, and stayed committed for a
day.

**Fix.** A definition that the catalog refuses with `ALREADY_EXISTS` or `INVALID_ARGUMENT` replaces its record by an abort,
so the next attempt resolves its names anew. An attempt that the catalog accepts replaces such an abort by its result.

**Cost.** One PUT for a refused definition.

**Test.** `StatementRecordsTest.refusedRenameIsEvaluatedAgain`. It fails without the fix.
