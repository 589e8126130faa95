# A script went on after its failed query

**Found by:** an independent model tester. d7876986 introduced it, so no release has it.

**How it showed:** A daily script with one `--producer-id` checked its staging table with `SELECT 1 / count(*)`, and then deleted the earlier days. The check failed, the `DELETE` ran, and the command exited with 0.

**Cause:** `StatementRunner` took the run for [a rerun](sql-rerun-stops-at-earlier-query.md) because the producer had a higher batch number. That was of the previous day's script.

**Fix:** It reads ahead to the next change, and asks the node whether that text is committed under its batch number. No call could tell that without running the statement, so the Flight action
`FindCommittedStatement` is new. A header would have been smaller, but a node of 0.4.0 would have ignored it and run the statement.

**Limit:** The id of a query is not stored. Two scripts of one producer whose next change has the same text and number are a rerun of each other, in which that change is skipped too.

**Test:** `UserCommandsTest.otherScriptOfSameProducerStopsAtFailedQuery`.
