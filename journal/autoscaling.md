# Autoscaling on outstanding work

Problem: grow within 30 s of a 20x surge, return to the minimum afterwards, do not oscillate, and do not let one tenant's burst scale the pool past that tenant's limit.

The job count is a poor signal, because jobs take from 50 ms to minutes. Waiting work-seconds alone fall to zero as soon as the pool is large enough, so the pool would shrink and grow again. The recommendation is therefore the sum of two terms per tenant: its running jobs at 75% utilization, and the slots that finish its waiting work in 10 s. It is capped per tenant before the sum, which is what keeps a limited or paused tenant from growing the pool. Shrinking follows the maximum of the last 60 s, as the Kubernetes HPA's stabilization window does. Only this design was built.

Simulated (`PoolSimulationTest`), with executors that take 10 s to start: a 20x surge that needs 38 executors has them after 24 s. The pool then stays between 52 and 56 for five minutes, and is back at its minimum of 5 within 90 s of the end. A 10,000-job burst from a tenant limited to 40 slots yields exactly 5 executors of 8 slots.

A new scheduler has no history and would drain the pool to its minimum during the seconds in which nodes reconnect. It therefore treats the executors that it finds as needed for one scale-down delay.

## On real processes

`surge.json` on one 8-core virtual machine, which also runs the nodes and blob servers:

| Version | Growth | Backlog near its bound until | Afterwards |
|---|---|---|---|
| One slot for every tenant with a queued job (a heavier load) | 2 to 11 executors in 40 s | | Stayed at 4, because idle shards submit small jobs at the same moment |
| Estimates only | 1 to 4 in 30 s, 9 in 60 s | 25 s | Back to 1 |
| More slots once a job has waited 0.5 s, maximum 16 | 1 to 7 in 20 s, 16 in 40 s | 50 s | Back to 1 |
| The same, maximum 5 | 1 to 5 in 15 s | 15 s | Back to 1 |

Estimates alone grow the pool slowly, because a shard has one queued job that grows, and cold executors take far longer than estimated. The third row is positive feedback on a shared machine: each new JVM takes CPU from the merges, so jobs wait longer. Executors on their own machines do not have it, but we did not measure that.

## Executors that share cores

Lowering the workload's maximum to 5 hid the feedback instead of removing it. The maximum is 16 again. A faster 8-core machine did not reproduce the overshoot, but three of its cores did.

| Signal | Verdict |
|---|---|
| Cap the local pool at the number of cores | Nodes and blob servers use those cores too, and merges mostly wait for the store. Not built |
| The machine's idle CPU | Wrong when executors are pinned to cores of their own. Not built |
| The time that the executors' threads spend on a run queue | Chosen. It measures the harm itself, whatever the pinning |

The local provider now allows growth only when every started executor has connected and under 0.3 threads an executor wait for a core, and then by half. The limit applies before the 60 s maximum, or the pool would go on growing towards a stale recommendation. An external controller gets no such limit, because its new executors bring their own cores.

| Cores | Version | Executors in the surge | Largest backlog (bound 100,000) | Lowest ingest in a 5 s sample (offered 60,000 rows/s) |
|---|---|---|---|---|
| 3 | Before | 1 to 16 | At the bound for most of the surge | 0 |
| 3 | After, two runs | 2 at most | 77,000 and 52,000 | 50,000 |
| 4 | After | 1 to 3 | 59,000 | 54,000 |
| 8 | Before | 1 to 5 in 15 s | 36,000 | Not recorded |
| 8 | After, two runs | 1 to 3 in 10 s | 37,000 | 54,000 |

## Executor removal and a surge, as published at d327972

#### Removing executors

`bench run workloads/executor-removal.json` runs real merges on ten executors that share two cores, and drains or kills two of them every 10 s. Nodes delete a file as soon as nothing pins it; one of the three runs added `--role-argument storage_node=--sweep-interval-seconds=1`. There was no wrong answer in 30,876, and no read of a missing file.

| Removal | Work lost by a job | Source |
|---|---|---|
| Drain (target under 5 s) | 0.6 to 2.5 s, for the 6 jobs that stopped at a checkpoint. All others finished | `lostMillis` in the executor's log: the start-up that the next attempt repeats, or the whole attempt if its checkpoint did not advance |
| `kill -9` | 0.4 to 8.1 s for 14 jobs, with a median of 0.9 s | `lostMillis` in the node's log: from the last stored checkpoint until the next attempt began |
| 100 of 500 drained (simulated, `PoolSimulationTest`) | Under 0.1 s for each of 800 synthetic jobs | The owner's log |
| 100 of 500 drained, killed or cut off (simulated, `ScaleDownTest`) | Every job resumes at its checkpoint, and no file is deleted while an executor can read it | The bucket checker |

#### A surge

In `bench run workloads/surge.json`, ingest rises from 3,000 to 60,000 rows/s for 60 s, and the local pool may have 1 to 16 executors of one slot.

| Cores for the whole cluster | Executors | Largest backlog of 5 s samples (bound 100,000 a node) | Back at 1 executor after |
|---|---|---|---|
| 8 | From 1 to 3 within 10 s | 37,000 | 65 s |
| 3 | 2, because more would wait for cores | 52,000 | 65 s |

In virtual time, with executors that take 10 s to start, a surge that needs 38 executors has them after 24 s (`PoolSimulationTest`).
