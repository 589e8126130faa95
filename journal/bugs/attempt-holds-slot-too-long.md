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

**Test:** `AbortTest`, `AttemptTest.reportsStoredCheckpointOfAbortedMergeWithoutFailure` and `ExecutorWorkerTest.abortsMergeAtEndOfDrainOrOnRequest`.

## Shares below one slot

**Cause:** With more tenants than slots, every merge is its tenant's oldest, and no share has a floor. So nothing was aborted, and a tenant waited for a whole sort or upload.

**Fix:** Such a tenant counts as lacking one slot, and the only merge of a tenant whose share is below one slot may be aborted. A job that was aborted before is exempt, so that it ends, but only in half of the slots, so that the others still change tenants.
It causes no abort itself, because it has shown that a short turn is of no use to it. The scheduler has no say over data, and an abort is the same event as before.

| Not built | Outcome |
|---|---|
| Exempt every job after its first abort | Soon every slot holds such a job, and the bug is back |
| Let an aborted job cause aborts too | With only long merges, half of the pool repeats sorts for as long as tenants outnumber slots |
| Suspend the merge in memory | Its slot's 512 MiB are what the waiting job needs |

**Cost:** While tenants outnumber slots, a merge that needs over 13 s for a checkpoint may lose an attempt. `completesLongMergesOfMoreTenantsThanSlots` limits that to two thirds of the time of merges of 60 s (simulated).

**Remains:** No order of aborts gives both a slot within 30 s and a longer uninterrupted one. So a tenant with a share below one slot still waits for a merge's checkpoint in a pool of one slot if that merge was aborted before, and in any pool if its own job was.
`AbortTest.assignsOnlySlotToWaitingTenantTwice` is an expected failure.

**Test:** `AbortTest.assignsOnlySlotToWaitingTenant`, which was an expected failure, and `assignsSlotRepeatedlyWhileEachHoldsOnlyMergeOfATenant`.
