# One faulty executor turned preemption off

**Found by:** an independent model tester of the operator's tools and the pool.

**How it showed:** One tenant held all healthy slots, and an executor with a wrong S3 key failed every attempt. Another tenant's merge of 100 rows went to it 21 times in 75 s, and nothing was preempted.

**Cause:** The faulty executor's slots counted as capacity and were always free, so the job was always assigned or held, and never waited in a queue.

**Fix:** After three failures in a row, an executor's free slots leave the pool for 10 s, if another executor works and no other one fails that node's jobs.

**Other attempts and options:** Suspending every executor with three failures was rejected by reasoning: one unreachable node would take nearly the whole pool out.

**Cost:** An unreachable node can idle one healthy executor's free slots for 10 s. Two faulty executors that fail the same node's jobs are only avoided, as before.

**Test:** `SchedulerTest.preemptsOnWorkingExecutorWhileAnotherFailsEveryJob` and `keepsSlotsOfExecutorsThatAllFailOneNodesJobs`.
