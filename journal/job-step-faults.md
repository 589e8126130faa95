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
