# A COMMIT waited for as long as other clients updated its row

**Found by** an independent model tester (`v4_followups/commit_hangs_beside_contended_updates`).

**Symptom.** Beside loops of `UPDATE` on three nodes, a transaction's `COMMIT` got no response for 45 s, and then 40001.

**Cause.** A transaction has no priority, so it had no index in the queue and waited for later statements too. The leader looked for its conflict only after that wait.

**Fix.** Each waiting record gets a position in [the queue](../write-queue.md). A transaction is refused as soon as the leader finds a common key.

**Test.** `LeaderFairnessTest.transactionWaitsForNoLaterStatement` and `transactionBeyondTheWindowEndsAtItsFirstConflict`.
