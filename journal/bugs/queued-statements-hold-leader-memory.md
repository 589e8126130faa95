# Queued statements held the memory that the first one needed

**Found by** the simulation: seeds 70189, 70549, 70993 and 71288 at `810c906e`.

**Symptom.** After the faults had stopped, statements conflicted or timed out for over two minutes. No answer was wrong.

**Cause.** A record that waited for another statement's priority kept its part of the leader's budget. The next evaluation of that statement waited for the budget, until its priority expired.
The next record was then refused as a conflict, and met the same. Each step took a whole priority, of seconds, while clients added attempts. The tenant's blind writes waited for the budget too.
On a real node, it takes statements whose records exceed their sender's window and fill a budget.

**Fix.** The leader returns such a record. Its sender then waits with a request for a reservation, which keeps the priority and is considered once the statement is first. See [the design](../leader-fairness.md#queued-statements-and-memory).

**Cost.** One more transfer of that record.

**Test.** `LeaderFairnessTest.queuedStatementsLeaveTheBudgetToEarlierOneAndToFeed`, for the rule `QUEUED_STATEMENT_HOLDS_NO_BUDGET`.
