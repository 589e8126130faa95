# Drops of other partitions starve a statement

**Found by:** a model tester. An `UPDATE` of 1 s failed at its query timeout while another client dropped an empty partition every 0.1 s.

**Cause:** A drop conflicts with every statement on its table, but waited for no priority. A statement that the table's `generation`
refused got no priority either, and its new plan started a new `ConflictPolicy`.

**Fix:** A statement that is refused after a drop on one of its tables gets priority, also if it needs a new plan, and the next drops of those
tables wait for it. All plans of a statement share one `ConflictPolicy`. Other priorities delay no drop, so a drop waits only for statements
that had begun before the previous drop, and cannot starve in turn. In three runs, an `UPDATE` that took 4.8, 1.1 and 1.1 s
alone committed after 10.0, 2.8 and 4.0 s.

**Cost:** A drop may wait for the repeated evaluations of such statements, or for the expiry of their priority.

**Test:** `RepeatedDropTest.commitsStatementWithSecondEvaluation`, which failed without the fix, its variant without a catalog precondition, and
`logsDropOncePriorityOfAbandonedStatementHasExpired`. A bulk commit is refused by the same code, but no test runs one beside repeated drops.
