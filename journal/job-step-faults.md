# Each step of a job against slow, hung and damaged parts

The pool's tests killed processes, and five bugs came from parts that were slow, hung or damaging instead. A job must be blamed only for itself, so
`JobStepFaultTest` now tries each step with the production owner, scheduler and executor state machines (simulated). A fault of one executor must not delay the
install by over five minutes, a shared one must be over 30 s after its end, and neither may quarantine the job.

| Step | Slow | Hung | Damaged |
|---|---|---|---|
| Submit | Passed | Passed | No case: a descriptor is only a hint, and the grant has the inputs |
| Grant | Passed | Passed | No case: the owner checks the token |
| Download | Not simulated; [a transfer is progress](bugs/slow-upload-fails-merge.md) | Passed, unless one input alone fails: [fixed](bugs/damaged-body-is-never-quarantined.md) | One executor [got the job quarantined](bugs/faulty-executor-quarantines-job.md): fixed |
| Sort | Installed, but [ignored a preemption](bugs/attempt-holds-slot-too-long.md): fixed | As a damaged download: fixed | The same |
| Upload | The same, and [billed the next job](bugs/successor-waits-for-slow-upload.md): fixed | Passed | As a damaged download: fixed |
| Report | Passed | Passed | As a damaged sort, whose result lacks a file |
| Install | Passed | Passed | By reading, an output that every blob server had damaged was prepared forever. It is now `CORRUPT_DATA`, which discards the result |

The simulated merge reads its inputs at once, so the store's client is covered only by the cases on real processes and by `AttemptStoreTest`.

## A merge that cannot stop

No checkpoint preserves a sort or a part of an upload, so the share within 30 s conflicts with progress. None of the rejected options was built.

| Option | Outcome |
|---|---|
| Abort every victim after a fixed time | With more tenants than slots, a longer sort never ends |
| Double that time with each futile attempt | Ends, but the third attempt already breaks the 30 s, even in a large pool |
| Store the sorted runs as checkpoints | Solves the sort but not the upload, and writes every delta row once more |
| Abort only for a tenant below its floor, and never a tenant's oldest merge | Chosen. In `AbortTest` the waiting tenant has its share within 25 s, with one abort for each missing slot |

## Runs on real processes

Each shared three CPUs with other clusters.

| Run | Result |
|---|---|
| One tenant's two uploads, limited to 300 KB/s, hold both slots, and another tenant requests a merge | Installed after 127 s before the abort existed, and after 20 s with it. With the CPUs saturated, the whole command took 39 s |
| A slow merge beside a partition drop every 6 s | Not installed after 20 drops before [the fix](merges-across-drops.md), and after 3 with it |
| One slot is held for 125 s, while the active scheduler is killed twice, paused and stopped | 100 slot-seconds were stored, within the documented loss, and never more than had elapsed |
| One of two nodes cannot reach the scheduler | Its shards' writes stayed refused, and resumed 2 s after `node drain` |

The last case is left to the operator. To that node the pool is down, which is documented backpressure. Yielding its shards would need one more failure detector, a
comparison with the peers' connections, and would put a full backlog into their takeover reserve. That was not built.
