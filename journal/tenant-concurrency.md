# One tenant's concurrency

## Problem

With [memory owned](node-memory.md), the sixteen scenarios of `bench extremes` ended no node. But one of two 30-minute runs
refused the neighbor once, and most new scenarios with many concurrent requests did. All figures are single runs of one
scenario at its largest size, with three nodes and the generator on one 8-core virtual machine.

| Load of one tenant | Effect | Cause | Change | Afterwards |
|---|---|---|---|---|
| 2,000 slow queries | 41 of the neighbor's requests refused | The limit of 512 calls was per node | Beyond it, only a tenant with an equal share is refused | None refused for that limit |
| The same | 8,500 threads on the machine; the neighbor made 35 rounds in 40 s | Each query holds a thread on each owner. Network threads and the shard loop were found in `Thread.start` | Three threads start all others, and 32 bulk queries start at a time | 405 rounds |
| `CREATE TABLE` with up to 1,024 shards on cold nodes | A lease lapsed | A renewal passed the shard loop's queue several times | Its tasks run ahead of the queue | |
| 512 writers on 256 shards | The neighbor waited 12 s, and was refused; 9,417 batches | 131,000 pieces in flight. Owners seemed silent, so their logs were read for a takeover | Windows of 4,096 pieces and 1,024 owner operations | 2.2 s; 22,109 batches. With windows of 8,192: 8.4 s and a failed probe |
| `replace` and `concat` that multiply a value by 10,000 | Failed probes | Slices were sized by their input | They are sized by a bound on their output, conditions too | None; the neighbor waited 0.9 s |
| `UPDATE` of rows of 58 MiB | `OutOfMemoryError` | The scan copied a whole chunk, without a reservation | It copies 8 MiB or one row, and reserves | |
| 100 statements with 190,000 constants | Allocation stalls of 2.9 s | Plans were reserved only while planning | They stay reserved, and planning takes turns | |
| 600 lookups that each compute 30 MB of text | 21,824 allocation stalls | Lookups bypass the query scheduler | Costly ones take a permit | |

Lower priorities for query and background threads arrived in the same build as the bulk query permits and the smaller
windows, so those three gains are not separated.

## Options

| Option | Verdict |
|---|---|
| Refuse above a low limit | A pause of the log's leader piles up hundreds of a well-behaved tenant's requests, which would be refused |
| A `ForkJoinPool` for each tenant, which counts only runnable threads | Not built. Every wait that it cannot see, such as the sleeps of a takeover, would stall that tenant |
| Queue by tenant in front of each shared resource | Chosen. One semaphore class serves all of them |
| A thread of its own for the lease | A node whose shard loop hangs would keep its lease. Urgent tasks on the loop stop with it |

## Wrong guesses

- **Statistics took a query permit** at first. They have a timeout of 30 s, so 702 queued queries failed with it.
- **"Server does not respond" was not always the server.** The neighbor shared gRPC's threads with 2,000 client threads of the
  other tenant. One probe of its failed while a separate process had every HTTP/2 `SETTINGS` frame answered within 0.45 s. The
  neighbor now has its own process.
- **A heap dump is no measurement either.** Its pause cost two nodes their leases.
