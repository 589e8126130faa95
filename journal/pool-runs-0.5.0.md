# The pool's runs for 0.5.0

Question: do `bench region`, `bench fairness` and the pool's workloads still pass at full size, now that the rules for aborts (`7f00028b`) and
suspensions (`62b53a6f`) have changed? `bench region` and `executor-removal.json` failed on 3 CPUs of a busy machine, which cannot tell the product's faults from starvation.
Smallest machines: one of 12 cores for the two benchmarks in turn, as for the published figures, and then one for each workload.

Each command ran once, at `3d98a03c`, on an AMD EPYC virtual machine of its own with 4 GiB a core. **All five passed.** So starvation is the likely cause of the two failures.

| `bin/mergepool bench ...` | Cores, mean steal | Result |
|---|---|---|
| `region --scale 1` | 12, 5% | 3,000 nodes, 500 executors and 796 jobs a second. Dispatch p50 2.8 ms and p99 17.4 ms (target 50). No dispatch for 0.8 s at the failover, and no attempt fenced. The worst tenant had its share in 98.9% of samples, and 99.3% of its service |
| `fairness --trials 60 --concurrent-trials 60`, seed 348564276 | 12, 4% | 60 of 60 trials, with 500 executors and a burst of 10,000 jobs. A new tenant reached its share within 8.7 s (limit 30), and within 4.9 to 5.0 s in the median trial. At worst 0.52% of slot time was discarded, and 99.4% of samples were at share |
| `run workloads/executor-removal.json` | 8, 0.2% | None of 10,292 answers was wrong, and no request failed. Two drained jobs stopped at a checkpoint and lost 1.2 and 1.5 s. Six killed ones lost 0.9 to 12.4 s |
| `run workloads/long-merge.json` | 4, 2% | None of 5,334 answers was wrong. The paused attempt was fenced after 171 s, its retry installed, and it ended when it woke |
| `run workloads/pool-outage.json` | 8, 2% | None of 149,841 answers was wrong. Writes were refused from 19.69M rows of backlog (bound 20M), and the p99 of lookups and range scans was 8 and 12 ms. The backlog was gone 24 s after the pool's processes were started again |

The first two have synthetic merge work, and the long merge's three minutes are an injected delay.

What was worse, or is unexplained:

- **The dispatch p99 was 7.4 ms and the time to a share 5.7 s [in 0.2.0](results-0.3.0.md#pool).** Single runs on different machines cannot show whether the code or the machine differs.
  In the fairness run, 61 peers of the one process lost their streams to a heartbeat timeout within two seconds.
- **In the first 4 s of `pool-outage.json`, queries stalled for 3.3 s,** and 271 attempts ended with `UNAVAILABLE` and were repeated; the report's example is a failed probe of the node.
  The pool was killed at 1 s, but the lookup p99 was already 422 ms before that, and the CPUs were saturated. Code that was not yet compiled is the suspected cause; it was not isolated.
