# Drops of other partitions starve a statement

**Found by:** a model tester. An `UPDATE` of 1 s failed at its query timeout while another client dropped an empty partition every 0.1 s.

**Cause:** A drop conflicts with every statement on its table, but waits for no priority. A statement that the table's `generation`
refuses gets no priority either, and its new plan starts a new `ConflictPolicy`.

**Open.** `RepeatedDropTest.commitsStatementWithSecondEvaluation` is an expected failure.
