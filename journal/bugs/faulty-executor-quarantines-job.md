# An executor that damaged or stalled its merges got healthy jobs quarantined

**Found by** a model, with the [table of a job's steps and faults](../job-step-faults.md). It has no reproduction case.

**Symptom.** In the simulation, one executor failed every checksum while the other was busy. The job went to the faulty one five times and was quarantined.

**Cause.** The owner withdraws a failed job and submits it again, so the scheduler forgot where it had failed. An executor that fails at once always has a free slot.

**Fix.** The descriptor names the executors of the job's failures, and the scheduler prefers others. After two failures on one executor and none elsewhere, that executor's
free slots leave the pool for 30 s, so the job gets another slot by preemption.

**Wrong first version.** The suspension began at the next tick, after the job had been assigned to that executor again.

**Cost.** In a saturated pool, a job with a damaged input can idle one healthy executor [until it has failed on another](damaged-tenant-suspends-executors.md).

**Remains.** With a single executor, nothing tells its fault from the job's. `pool status` does not name an executor that is suspended for this reason.

**Test.** `JobStepFaultTest.executorThatDamagesReadsGetsNoJobQuarantined`, with its rule's removal, and the table's `HUNG_SORT`, `DAMAGED_SORT` and `DAMAGED_UPLOAD`.
