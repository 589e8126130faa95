# An executor's memory, and the blame for its exit

A merge opened all overlapping inputs at once, and a short job was chosen by its compressed size. One
[large write](bugs/large-write-exhausts-executor.md) or a few [large rows](bugs/overlapped-merges-exhaust-executor.md) ended executors.

## Fan-in

| Option | Result |
|---|---|
| A fixed number of inputs | Not built. An input takes from 0.1 MB to over 60 MB, so any number is too high or costs ordinary merges a pass |
| The owner limits a job by file metadata | Not built. Earlier files lack it, nodes of 0.4.0 would not do it, and the runs of a sort exist only on the executor |
| Measure all inputs, then plan passes | Not built. Every merge would wait for all footers, and one of many files would read them twice |
| Admit each input when the merge reaches it, and plan passes only at the first overflow | Chosen. A merge that fits sends the same requests as before |

The page index of every format version has each page's decoded size, so the estimate needs no new metadata. A pass takes the smallest
runs first, and no more than needed. Its output is many files with disjoint keys: in a wide table the page index is most of an input's
memory and grows with its rows, so one merged file would have saved nothing.

The first guess was that the fan-in was the only unbounded part. There were four more: each cursor's buffer grew to its column's largest
page; a page's values entered a column's dictionary whatever their size; an output of mostly NULLs had millions of column pages before it
reached 32 MiB; and eight upcoming inputs were prefetched whatever their pages took.

With the executor's collector and a heap of 512 MiB, merges of incompressible rows of 16, 45 and 63 MB completed, from deltas and from base
files, with equal and with distinct keys (six cases of 450 to 900 MB, one run each).

`bench merge`, in millions of rows per CPU-second, alternately on three shared cores of a busy machine. The noise exceeds any difference.
The number of reads and the size of the output are identical in every case.

| Case | Before | After |
|---|---|---|
| `runs` | 6.50, 6.67, 4.52 | 6.96, 6.90, 5.97 |
| `deltas` | 3.74, 4.88, 4.17 | 3.85, 4.55, 4.21 |
| `wide` | 1.11, 1.16, 1.33 | 1.30, 1.16, 1.15 |
| `long-string` | 0.91, 0.95, 1.08 | 1.25, 0.83, 0.98 |

## Overlap

The owner limits a short job to 192 MiB of decoded base files, which bounds its time. Its memory is the executor's decision: the budget is 64 MiB,
and an input above 32 MiB returns the job to the scheduler, which gives it a slot. Waiting on the executor for a slot's memory was the
alternative, but the job would then have escaped shares and preemption. Counting the decoded size against the limit of 24 MiB would have
ended the overlap of ordinary merges, whose 4M values alone decode to 32 MB.

## Blame

With real processes of 0.4.0, one job whose executor was killed at each attempt got another tenant's job quarantined with it, both at
attempt 8.

| Option | Result |
|---|---|
| Longer, random backoffs | Not built. They separate jobs only by chance, and the fatal job ends more executors |
| The scheduler keeps suspect jobs apart | Not built. A tenant with many fatal jobs always has one that is not yet suspect, and a failover forgets the suspects |
| The owner grants exclusive attempts after three losses | Chosen. The blame is exact, and the fatal job ends no other merge after its third attempt |

An innocent job that was lost three times has an executor to itself until its first checkpoint. The executor refuses other jobs as if it
could not reach their owner, so the scheduler prefers other executors, and shows this one as failing for that time.
