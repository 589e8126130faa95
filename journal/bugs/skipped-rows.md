# An acknowledged UPDATE or DELETE silently skipped rows

Found by reading the manual, which listed it as an exception. A row stayed unchanged if a concurrent write had made the
statement invalid for it, or had changed a column that a subquery or join had read. Only the row count showed it.

**Cause.** Statements take no locks, and after the check no error could be final.

**Fix.** A shard counts the rows that it skips, in its ledger, so every attempt learns the same number, and returns their
keys. The only shard of a statement changes nothing if it has to skip a row. A statement that has changed nothing is
evaluated again as a whole; one that has changed rows, for the skipped keys. Each evaluation replaces the record
conditionally and has its own identity.

The statement ends with `PARTLY_APPLIED`, and both row counts, if a row is still invalid, if the keys are
[lost](duplicate-attempt-ends-partly-applied.md), or if it reads its own table. A second evaluation would there see the first one's changes, and give
values that no serial order gives. Avoiding the error altogether needs locks across shards; see [retries.md](../retries.md).

**Cost.** Further evaluations under conflicts, up to 100. Clients can get the new error `PARTLY_APPLIED`.

**Test.** `ConcurrentMutationsTest`, which fails without the fix, and
`MutationConflictTest.countsEachSkippedRowOnceAcrossPartsAndTakeovers`. On two real nodes, six clients sent 1,415 overlapping
increments, two thirds of them with a subquery or join on the incremented column; all counted, and none failed. Two cases of
`RetriesTest` expected the silent skip, and now expect the error.
