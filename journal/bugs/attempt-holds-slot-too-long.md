# Two waits of an attempt could hold its slot for over 30 s

**Found by:** reading the code, on two leads: fair share within 30 s, and a drain that took 32 s beside a paused owner. Neither was run on a cluster again.

**How it showed:** A preempted merge of up to 2M delta rows always ran to its end, which takes about a second for narrow rows but was seen to take 20 s with a shortage of CPU. And an attempt whose owner was paused sent four reports with a timeout of 10 s each, so a drain reached its timeout of 28 s and the executor exited with code 1.

**Cause:** The first wait was bounded in rows, and the second in calls. Neither was bounded in time.

**Fix:** Such a merge is interrupted 10 s after its preemption. A report is repeated only within 10 s of the first.

**Cost:** The interrupted merge repeats its sort.

**Test:** `AttemptTest.interruptsSmallDeltaMergeTenSecondsAfterPreemption` and `releasesSlotAfterOneReportThatTimesOut`.

## Sorts and slow transfers

From its second attempt on, a merge stopped only after its sort, because repeated preemption could otherwise prevent all progress. Once
[a slow transfer was progress](slow-upload-fails-merge.md), that too held a preempted slot for as long as it took.

**Fix:** The scheduler aborts a victim that has not stopped after 12 s, as far as another tenant is below the floor of its share, and a drain aborts after 24 s.
A tenant's oldest running merge is exempt, which keeps the guarantee of progress. [The options](../job-step-faults.md#a-merge-that-cannot-stop).

**Cost:** An aborted merge repeats its work since the last stored checkpoint.

**Remains:** A tenant with a single slot keeps it for a whole sort or upload. That delays others only when its share is below one slot.
`AbortTest.assignsOnlySlotToWaitingTenant` is an expected failure.

**Test:** `AbortTest`, `AttemptTest.reportsStoredCheckpointOfAbortedMergeWithoutFailure` and `ExecutorWorkerTest.abortsMergeAtEndOfDrainOrOnRequest`.
