# Claims on a tenant's memory share

## Problem

A refused request kept nothing, so a tenant's [small writes starved its large ingests](bugs/small-writes-starve-large-ingest.md). An ingest of 50 MB needs dozens of reservations in a row, and under overload each one is likely to be refused.
Its size is unknown until its last batch, and its retry cannot be identified without a request id. [node-memory.md](../docs/internals/node-memory.md#shares) has the mechanism.

## Options

| Option | Result |
|---|---|
| The refused request waits | Not built. Messages are reserved on network threads, which must not block |
| The largest request may exceed the share | Not built. It takes what is left for other tenants |
| A claim that only the largest request may use | Built first. It passed the unit test, and stored 1 of 17 attempts of 50 MB on real processes. For its first messages, a large ingest is smaller than a small one at its peak |
| The same, with uploads in direct memory too, and sizes added over both pools | Built. 0 of 59, for the same reason |
| **Writes that have rows may use it too, until their commit** | Chosen. A large write is then refused at its start as often as a small one, and rarely later |
| The claim ends when a large write has got its memory | Not built. The backlog may refuse that write, and its claim needs several retries within 5 s |

## Runs

One node on a busy machine, whose link to the store carries 200 Mbit/s. 80 clients of one tenant repeat ingests of 4 MB, two of 20 MB and two of 50 MB, in messages of 4 MiB. The heap has 2 GiB, and a run takes 140 s.
A cell has the stored ingests and the attempts. Most refusals were for memory, and the rest for the backlog.

| Code | 4 MB | 20 MB | 50 MB | Stored |
|---|---|---|---|---|
| `b9e363cd` | 583 of 5,401 | 0 of 132 | 0 of 122 | 2,332 MB |
| With claims | 441 of 10,535 | 2 of 200 | 6 of 101 | 2,104 MB |
| | 426 of 10,106 | 6 of 185 | 6 of 121 | 2,124 MB |
| | 386 of 11,056 | 5 of 214 | 9 of 144 | 2,094 MB |

With a heap of 1 GiB and 40 small clients, an ingest of 50 MB needs most of the share:

| Code | 4 MB | 20 MB | 50 MB | Stored |
|---|---|---|---|---|
| `b9e363cd`, 90 s | 381 of 2,089 | 0 of 89 | 0 of 101 | 1,524 MB |
| With claims, 90 s, on CPUs so busy that the node's lease lapsed | 179 of 2,290 | 12 of 53 | 0 of 79 | 956 MB |
| With claims, 60 s | 166 of 2,428 | 7 of 118 | 3 of 85 | 954 MB |

## Cost and limits

- A tenant that is overloaded stored a tenth less, and its small writes were refused twice as often. Without a claim, a reservation reads one more volatile field.
- A claim gives a large write the odds of a small one, and no position in a queue. Its client still has to retry.
- If the share shrinks below the claim, the tenant's writes of 16 KiB or more are admitted one at a time.
- Writes of several batches keep a claim of up to twelve times their size for as long as they continue.
- The backlog's claim covers only the largest write, so one of 20 MB is stored less often than one of 50 MB.
