# One UPDATE incremented rows twice when its table was rebuilt meanwhile

Found by an independent model tester of the cross-cutting area. All 1,000 rows that were copied to the new table after the
first part had n = 2.

**Cause.** `NOT_FOUND` from the application led to a new plan, on the assumption that nobody had seen the changes of a
dropped table.

**Fix.** Only the evaluation and the check lead to a new plan. Every `UPDATE` and `DELETE` is checked, so a node with an
outdated catalog still finds the new table. An `INSERT` of constants without a request id is still planned again, like an
ingest, because writing it twice has the same result.

**Cost.** A statement whose table is dropped after its check fails with `NOT_FOUND`.

**Reproduction.** The finder's script ends in an error of its own, because it requires the `UPDATE` to be running after both
renames have returned. A rename now [stops the statement](delete-follows-renamed-table.md), with `PARTLY_APPLIED` and its row
count. A rename that waited for the whole statement would end the script in the same way, and would block the table while the
statement waits for merges. Only a statement that continues after the rename has returned satisfies it, and that changes rows
written under the new name. A copy that also accepts `PARTLY_APPLIED` at that point, with the same check of the rows, passes, and
fails on 0.2.0.

**Test.** `UpdateExecutionTest.statementIsNotPlannedAgainAfterItsChange`, which fails if `NOT_FOUND` from the
application leads to a new plan, and `StatementRecordsTest.statementWhoseTableIsDroppedAfterItsCheckLeavesTheNewTableAlone`.
