# A repeat reported no changed row while the first attempt changed all

**Found by** an independent model tester, in the fix of [upgrade-repeat-after-rename-is-partly-applied.md](upgrade-repeat-after-rename-is-partly-applied.md).
No release had it.

**Symptom.** An owner was applying an `UPDATE` of 600 rows while a column was dropped and added again. A repeat stored `PARTLY_APPLIED` with
`row_count=0`, and the first attempt then changed every row, in 4 of 4 trials without a fault. A client that trusts that count applies the
statement twice.

**Cause.** The repeat read the ledgers too early. It waited only for a pending rename of the table, and an owner answered while it was still
evaluating the statement.

**Fix.** The lookup waits for every node's changes under outdated names, and an owner answers it with `UNAVAILABLE` while it runs that statement. A
request that is still incomplete is [fenced](attempt-continues-after-name-returns.md) before its count is read. The tester's statement did not
use the column, and now [completes](unused-column-stops-statement.md).

**Cost.** One round of confirmations for each part of a stopped statement.

**Test.** `MutationConflictTest.reportsNoOutcomeWhileStatementIsEvaluated`, which fails without the fix, covers the owner, and
`NameChangeTest.runningAttemptChangesNothingAfterFailureWhenNameReturns` the fence.
