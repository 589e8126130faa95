# One tenant's damaged inputs took healthy executors out of the pool

**Found by:** an independent model tester. 601b6806 introduced it, so no release has it.

**How it showed:** Beside a tenant whose 300 shards lacked their delta files, 1 of 6 slots remained. A healthy tenant was below its share for 39 of 60 s, and merged 461 jobs instead of 1,697.

**Cause:** A job that [fails twice on one executor](faulty-executor-quarantines-job.md) suspends that executor for 30 s. In a busy pool a retry reaches the same executor by chance, so many failing jobs suspend most of them.

**Fix:** Once a job has failed on several executors, its tenant's suspicions end, and it raises no new one for 30 s.

**Rejected:** A limit on the suspended executors. The tenant would still have idled that many without end.

**Cost:** A tenant that has a damaged input is not protected from a faulty executor meanwhile.

**Test:** `ExecutorSuspicionTest`.
