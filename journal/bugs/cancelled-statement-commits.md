# A DELETE committed long after `query cancel` had succeeded

**Found by:** an independent model tester (`v4_statements/cancelled_statement_commits`).

**How it showed:** A `DELETE` waited at the leader behind a slow statement. Its cancellation exited with 0. When the other statement ended, it deleted 4,000 rows.

**Cause:** A cancellation only set a field for the next evaluation, and nobody waited for its effect.

**Fix:** Each call that sends the record checks the field, and a cancellation makes the leader return a waiting record at once. `query cancel` waits up to 1.5 s for the statement's end. It fails if the statement has succeeded, if a record may still be logged, or if the coordinator does not answer. A `COMMIT` is listed and cancelled likewise.

The withdrawal is only an optimization: the sender learns the outcome from the answer to its own call, so no rule of the log depends on it.

**Cost:** `query cancel` can fail although the statement then stops.

**Test:** `StatementCancellationTest`.
