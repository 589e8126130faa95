# One tenant's conflicting updates stalled the log leader

**Found by** an independent model tester (`v4_limits/conflicting_updates_stall_log_leader`).

**Symptom.** 1,500 connections each updated two of 1,000 rows every 3 s. Another tenant got no answer for over 4 s.

**Cause.** Each check compared a record with every earlier priority. Each ended priority, and each tick, checked every waiting record again, so a round cost the cube of the statements in flight.

**Fix.** Priorities have a queue for each key. A record waits for the last earlier one, and only its end wakes the record. Checks run in bounded tasks, with equal parts for tenants. See [the design](../leader-fairness.md).

**Cost.** A statement with several thousand keys gets a priority for its whole tables.

**Test.** `LeaderFairnessTest.endOfPriorityRetriesNoRecordThatWaitsForAnother`, `KeyIndexTest` and `FairQueueTest`.
