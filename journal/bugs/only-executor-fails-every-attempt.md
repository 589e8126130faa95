# A pool whose only executor failed every attempt never recovered

**Found by:** not recorded. An independent model tester also showed it with the first fix: after an upgrade, a pool at its maximum kept an executor of 0.2.0, which the node refuses. That script now passes.

**How it showed:** With one executor that failed every attempt, no merge finished, and the pool neither grew nor replaced it.

**Cause:** An attempt that fails at once occupies no slot, so the autoscaler saw no load.

**Failed attempt:** The first fix asked for one executor more than the pool had while all were failing. A fault of the store or of a node makes every executor fail, so the pool could grow to its maximum. A pool at its maximum still never recovered.

**Fix:** `FailureRecovery` adds at most two executors. If all still fail after 30 s, it replaces one, with a delay that doubles. A shrinking pool drains the executors with the most consecutive failures first. See [the manual](../../docs/pool.md#autoscaling).

Single runs on processes, with `--min-executors 1` and a file size limit that made the spill of a 120 MB merge fail:

| Faulty | `--max-executors` | The pool | Merged after |
|---|---|---|---|
| The first executor | 4 | A second executor after 3 s; the first left after 66 s | 7 s |
| The first executor | 1 | Replaced after 32 s | 40 s |
| Every executor, for 110 s | 6 | Three executors, one replacement, and one executor again after 174 s | 115 s |

**Cost:** A fault of the store or of a node runs two executors in vain, and restarts one from time to time. With an external provider a spare remains until the failed executor succeeds or is stopped.

**Test:** `FailureRecoveryTest`, of whose 13 cases 7 fail with the first fix, and `SchedulerTest.addsExecutorWhileAllFailAndDrainsFailingOneFirst`.
