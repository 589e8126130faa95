# A script went on after its failed query

**Found by:** an independent model tester. d7876986 introduced it, so no release has it.

**How it showed:** A daily script with one `--producer-id` checked its staging table with `SELECT 1 / count(*)`, and then deleted the earlier days. The check failed, the `DELETE` ran, and the command exited with 0.

**Cause:** `StatementRunner` took the run for [a rerun](sql-rerun-stops-at-earlier-query.md) because the producer had a higher batch number. That was of the previous day's script.

**Fix:** After a failed query it asks the node, for each change up to the producer's last, whether that text is committed under its batch number, and stops at the first that is not. No call could tell that without running the statement, so the Flight action
`FindCommittedStatement` is new. A header would have been smaller, but a node of 0.4.0 would have ignored it and run the statement.

**Wrong first version:** It checked only the next change. A second tester put a constant `CREATE TABLE IF NOT EXISTS` there, and lost the rows again. Checking all changes still let that happen if the previous day's run had ended after the constant one.
So a query that `EXPLAIN` accepts, and that has therefore failed on its rows, is never skipped, as in 0.4.0.

**Limit:** The text of a query is not stored. A script that has all the later changes of an earlier one of its producer, at the same numbers, is a rerun of it even if its queries differ, and passes one that names a missing table or column.

**Test:** `UserCommandsTest.otherScriptOfSameProducerStopsAtFailedQuery`.
