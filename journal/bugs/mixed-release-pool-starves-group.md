# A group got no merge although an executor of its release was idle

**Found by:** an independent model tester, during a group-by-group upgrade.

**How it showed:** Two groups of different releases shared a pool, with one executor of each release. While one group merged steadily, `compact --wait` of 1,000 rows in the other did not end within 120 s.

**Cause:** The busy group refused the other release's executor, so the scheduler took that for [faulty](faulty-executor-disables-preemption.md) and removed its slots for all groups, again every 10 s.

**Fix:** The scheduler records which groups an executor has failed in the last 10 s. The executor keeps its slots while some group fails only on other executors, and a job that has failed does not avoid it for the failures of other groups. That also covers an executor that cannot reach one group's nodes or bucket, which matching the releases would not.

**Cost:** Jobs still try executors of the wrong release, and wait 0.25 to 4 s after each try.

**Test:** `SchedulerTest.assignsJobToOnlyExecutorOfItsGroupThatFailsAnotherGroupsJobs`, which fails without the fix.
