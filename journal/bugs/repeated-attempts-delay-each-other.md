# Attempts of one conflicting statement delayed each other

**Found by** the simulation, in one of 23,650 seed runs: seed 34615 at `93ae1c313`.

**Symptom.** After the faults had stopped, a statement got no answer for two minutes. No answer was wrong.

**Cause.** Each attempt had its own statement id. The attempts that a client had abandoned after its timeout each kept a priority, and its next attempt
queued behind all of them. That seed has not been replayed with the fix, because other commits draw other events from it.

**Fix.** The statement id is a hash of the client's request id, so all attempts share [one position](../write-queue.md) and never wait for each other.
[The memory of queued statements](queued-statements-hold-leader-memory.md) and [the priority of abandoned ones](abandoned-statement-keeps-priority.md) were two further causes of this symptom.

**Test.** `attemptWaitsForNoOtherAttemptOfItsRequest` and `repeatedAttemptPrecedesRequestsThatArrivedAfterItsFirstAttempt` in `WriteQueueTest`.
