# A job was billed, and counted as running, while it waited for another tenant's upload

**Found by** an independent model tester, as a lead. It has no reproduction case.

**Symptom.** By reading: an attempt announces its end before its last upload if it has run for 5 s, and the executor then receives the next job. With an upload of 95 s, that job waited as long,
even beside idle executors. Its tenant was billed for the slot and seemed to have its share, and the uploading job could not be preempted.

**Cause.** The handover assumed that the last upload is short.

**Fix.** The executor returns a job that has waited 2 s, and the scheduler counts the slot for the uploading job again.

**Cost.** Up to 2 s of such a wait are still billed to the waiting tenant.

**Test.** `ExecutorWorkerTest.returnsSuccessorWhoseSlotStaysBusy` and `HandoverTest.countsSlotForEndingJobAgainWhenSuccessorReturns`.
