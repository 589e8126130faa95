# Tests that failed without a change

The suite was run repeatedly on a 32-core machine at a load average of 30 to 80, and on two cores. No limit, seed or workload
was changed.

| Failure | Cause | Change |
|---|---|---|
| `cluster start` could not bind a port | Concurrent clusters drew ports at random | Ports rotate; see [local-cluster.md](local-cluster.md) |
| The store contract's first `putIfAbsent` of a key failed its condition | Inferred from its 1.7 s duration: the client sent the write again after a stall, and got 412 against its own first attempt. `ObjectStore` allows that, so the test was wrong | The test reads the object back. Exactly one write must be stored, and it may report a failure only if the client's retry counter rose |
| The same | Four test classes ran at once, with up to twelve blob servers in one JVM and timeouts of 350 and 500 ms | They run one after another again |
| `smoke.json` missed its drain timeout on two virtual cores, in `bin/test` | The same workload had passed 8 of 8 from `bin/mergepool` on three other such machines (drain 0.8 to 15.5 s, limit 20 s). In the test it shared the CPUs with the other tests' idle cluster, and its generator ran with the optimizing compiler | The test has its own JVM, with the launcher's options |

`smoke.json` remains the test with the least margin on two cores: after the pool's outage a scheduler and an executor start
on saturated CPUs, which takes 10 to 20 s. It also missed the timeout twice on two CPUs that other processes were using.

After the change, `bin/test` passed on the two-core machine where it had failed, in 18 min 53 s, with a drain of 16.6 s
(10.9 s from `bin/mergepool`). That is one run, with the dependencies already downloaded and without Chromium and `promtool`.

A loaded CI run of `smoke.json` once ended without an executor after the pool's outage, and its logs were lost. Beside another cluster on three CPUs, two of three runs
missed the drain timeout. In the one examined, the schedulers listened 14 s after their kill, and the first executor 7 s later. No process was stuck, but it is unproven that the CI run had this cause.
