# One tenant's concurrency

## Problem

With [memory owned](node-memory.md), the sixteen scenarios of `bench extremes` ended no node. But one of two 30-minute runs
refused the neighbor once, and most new scenarios with many concurrent requests did. All figures are single runs of one
scenario at its largest size, with three nodes and the generator on one 8-core virtual machine.

| Load of one tenant | Effect | Cause | Change | Afterwards |
|---|---|---|---|---|
| 2,000 slow queries | 41 of the neighbor's requests refused | The limit of 512 calls was per node | Beyond it, only a tenant with an equal share is refused | None refused for that limit |
| The same | 8,500 threads on the machine; the neighbor made 35 rounds in 40 s | Each query holds a thread on each owner. Network threads and the shard loop were found in `Thread.start` | Three threads start all others, and 32 bulk queries start at a time | 405 rounds |
| `CREATE TABLE` with up to 1,024 shards on cold nodes | A lease lapsed | A renewal passed the shard loop's queue several times | Its tasks run ahead of the queue | Not seen again in a 30-minute run |
| 512 writers on 256 shards | The neighbor waited 12 s, and was refused; 9,417 batches | 131,000 pieces in flight. Owners seemed silent, so their logs were read for a takeover | Windows of 4,096 pieces and 1,024 owner operations | 2.2 s; 22,109 batches. With windows of 8,192: 8.4 s and a failed probe |
| `replace` and `concat` that multiply a value by 10,000 | Failed probes | Slices were sized by their input | They are sized by a bound on their output, conditions too | None; the neighbor waited 0.9 s |
| 100 statements with 190,000 constants | 10,912 allocation stalls, up to 2.9 s | Plans were reserved only while planning | They stay reserved, and planning takes turns | 1,119 stalls, up to 1.9 s, with 256 shards instead of 4; see below |
| 600 lookups that each compute 30 MB of text | 21,824 allocation stalls | Lookups bypass the query scheduler | Costly ones take a permit | No stall |

Lower priorities for query and background threads arrived in the same build as the bulk query permits and the smaller
windows, so those three gains are not separated.

## Garbage

Reservations bound what is alive, and not how fast it is replaced. A node of the benchmark has one collector thread. With
millions of small objects alive, a young collection took 2 to 4 s, and the heap filled meanwhile. ZGC then stalls every thread
that allocates, the one that renews the lease included. With arrays of 1 MiB and more it gave up early: one heap dump after
`OutOfMemoryError` held 1,485 MiB of 2,200.

| Step | Long lists | Rows of 58 MiB |
|---|---|---|
| At first | See above | `OutOfMemoryError`: the scan of an `UPDATE` copied a whole chunk, unreserved |
| It copies 8 MiB or one row, and reserves | | No exit; 1,127 stalls, up to 1 s |
| Two long statements at a time; large steps wait while the heap is above 80% | No stall alone; one failed probe beside 2,000 queries on restarted nodes | Two exits in four runs with the default heap, one of them beside unread queries |
| Pages of large rows are reserved in full; 48 MiB of large batches and 1 Mi characters of long statements at a time; queries use one thread above 92% | No stall beside 2,000 queries | No exit in seven runs, six of them beside another load or with a heap of 2,200 MiB. Stalls of up to 1.1 s remain |

The parts of the last step were not measured separately. More collector threads were not tried, because they would change
every workload.

## Open: an exit during unread queries and a takeover

On 52f25e2, seed 51 passed and seed 41 failed: a node ran out of heap in minute 26. `idle_queries` and `costly_lookups` were
running, right after `paused_compaction`, and another node had been killed 13 s earlier. Three seconds before the exit the node
had 2,601 MiB live and about 1,210 MiB reserved, of which 1,135 MiB for statements. The other nodes were within 15%.

The cause is not confirmed. There are two candidates:

- Received batches are reserved at their encoded size since 924567c. That admits more unread queries, and their workers may
  hold more than they reserve.
- The takeover may have read the killed node's backlog of about 1.2 GB without a reservation.

A later [audit](memory-audit.md#unread-queries) measured the first candidate on one node, and did not confirm it. Nobody has yet run those three scenarios
with a kill and taken a heap dump at the exit.

## Reserved against measured memory

The median ratio is 0.90 to 0.96 in every 30-minute run, but only 55 to 70% of single samples are within 20%.
On seed 51 they range from 0.18 to 9.2. The table explains ratios from 0.3 to 3.7; the others were not examined.

| Deviation | Cause |
|---|---|
| Idle nodes, 0.4 to 0.7 | Netty keeps 50 to 160 MiB of chunks after a burst, and 32 MiB are reserved. Admission reads the JVM's counter, so nothing relies on that number. Trimming its caches lowered the maximum to 125 MiB |
| Writes of large rows, 0.3 to 0.7 | Copies on the way through the log, presumably. The collector also counts what dies while it marks |
| Unread queries, up to 2 | Received batches were reserved at their decoded size. That is fixed |
| Starting nodes, up to 3.7 | The fixed 64 MiB are reserved before they are used |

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

## Runs before 55f248f5

`bin/mergepool bench extremes --seed S --duration-seconds 1800`, with commits of 0.3.0 and default flags (3 GiB of heap), on a 32-core machine that other work
overloaded. These are all runs of that length. None had an exit, a wrong answer, or a failed attempt of the neighbor outside takeovers.

| Commit | Scenarios | Seed | Result | Neighbor's requests outside takeovers | Its longest request | Reserved / measured: median; samples within 20% |
|---|---|---|---|---|---|---|
| 62258f43 | 49 | 41 | Passed | 57,355 | 3.0 s | 0.93; 84% |
| 7ce0c0a3 | 49 | 73 (new) | Passed | 44,895 | 3.3 s | 0.93; 80% |
| 915ce55f, before its last rebase | 49 | 41 | Passed | 50,937 | 4.4 s | 0.94; 80% |
| ca525573 | 42 | 41 | **Failed on the ratio** | 48,454 | 4.0 s | 0.77; 39% |

Most of the ratio's gain is the use `network_cache`, which reports Netty's idle buffers as measured and frees nothing. The check therefore no longer limits those buffers;
the heap alone was at 0.89 before and 0.91 to 0.93 after. Pauses of a node or of the store count as takeovers.
