# Two waits of an attempt could hold its slot for over 30 s

**Found by:** reading the code, on two leads: fair share within 30 s, and a drain that took 32 s beside a paused owner. Neither was run on a cluster again.

**How it showed:** A preempted merge of up to 2M delta rows always ran to its end, which takes about a second for narrow rows but was seen to take 20 s with a shortage of CPU. And an attempt whose owner was paused sent four reports with a timeout of 10 s each, so a drain reached its timeout of 28 s and the executor exited with code 1.

**Cause:** The first wait was bounded in rows, and the second in calls. Neither was bounded in time.

**Fix:** Such a merge is interrupted 10 s after its preemption. A report is repeated only within 10 s of the first.

**Cost:** The interrupted merge repeats its sort.

**Remains:** From its second attempt on, a merge stops only after its sort, because repeated preemption could otherwise prevent all progress.

**Test:** `AttemptTest.interruptsSmallDeltaMergeTenSecondsAfterPreemption` and `releasesSlotAfterOneReportThatTimesOut`.
