# A fenced attempt on a hung disk kept its tenant's slot forever

**Found by** an independent model tester (`v4_pool/hung_attempt_keeps_slot_limit`).

**Symptom.** A merge blocked on its spill disk. The owner fenced it, but the tenant, with one slot, never ran another job.

**Cause.** An assignment ended only when its merge thread noticed the fence.

**Fix.** The assignment ends as unreachable 3 s after the fence. Until the thread stops, the executor keeps that slot empty and refuses that job, which would otherwise collect a failure in each of its slots.

**Cost.** The owner still notices the hang only after 60 s, and counts it as one failure of the job.

**Test.** `AttemptTest.releasesSlotOfFencedMergeThatDoesNotStop` and `ExecutorWorkerTest.refusesJobAndSlotOfHungMergeUntilItStops`.
