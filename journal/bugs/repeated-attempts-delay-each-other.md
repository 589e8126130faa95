# Attempts of one conflicting statement delayed each other

**Found by** the simulation, in one of 23,650 seed runs: seed 34615 at `93ae1c313`.

**Symptom.** After the faults had stopped, a statement got no answer for two minutes. No answer was wrong.

**Cause.** Each attempt had its own statement id. The attempts that a client had abandoned after its timeout each kept a priority, and its next attempt
queued behind all of them. A replay at that commit confirms this: the seed fails after 68 and 67 attempts of two requests. If the attempts that start after 45 s
get an id that is derived from the request id, and nothing else changes, it passes, and the last attempt starts at 81 s. Other commits draw other events from that seed.

**Fix.** The statement id is a hash of the client's request id, so all attempts share [one position](../write-queue.md) and never wait for each other.
[The memory of queued statements](queued-statements-hold-leader-memory.md) and [the priority of abandoned ones](abandoned-statement-keeps-priority.md) were two further causes of this symptom.

**Test.** `attemptWaitsForNoOtherAttemptOfItsRequest` and `repeatedAttemptPrecedesRequestsThatArrivedAfterItsFirstAttempt` in `WriteQueueTest`.
