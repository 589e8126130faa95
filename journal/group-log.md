# A log for the group

## Problem

Each node had its own WAL. A batch was cut into a piece for every node, cost a PUT on each and waited for the slowest
([write-latency.md](write-latency.md)). Write p99 rose from 110 ms on 4 machines to 1,135 ms on 48 at half the load, requests
cost $1,020 a node-month at normal load, and one dead node stalled every writer of its tables for 4 to 5 s.

## The two designs

- **Per-node log with a PUT budget and hedged PUTs**: commit `01eb678`. It was measured at `0e60c52`, its last commit.
- **Group log**: `f107b6f` and later, specified in [docs/internals/protocol.md](../docs/internals/commit-log.md#writes). Kept.

Both ran on the same AMD EPYC virtual machines, one after the other, with no wrong answer. Each figure is **one run**, with
shortened phases. Traffic passed through software tunnels with a round trip of 2 to 3 ms when idle, and the host took up to a
fifth of a machine's CPU time. A PUT with 20 ms of added latency took 40 to 95 ms there, so the latencies compare the
designs and say little about real hardware. The group log's build also had a newer SQL planner.

| Load | Figure | Per-node log | Group log |
|---|---|---|---|
| 8 nodes, 2,000 rows/s each in batches of 100, 8 shards, store latency 30,90 | Dollars a node-month | 332 | 71 |
| | Write p50 / p99, ms | 122 / 397 | 77 / 223 |
| `flash-sale.json` x5, normal phase, 12-shard tables | Write p50 / p99, ms | 85 / 167 | 64 / 154 |
| The same, sale; neither kept up | Rows/s | 712,000 | 777,000, then the backlog bound |
| `flash-sale-wide.json`, 48 machines, first phase (a quarter of the load) | Write p50, ms | 295 | 106 |
| | Dollars a node-month | 534 | 111 |
| The same, sale; neither passed | Write p50 / p99, ms | 2,002 / 10,330 | 490 / 6,513 |
| | Lookup p50 / p99, ms | 25 / 259 | 36 / 281 |

The price is a call to the leader before each read, and a second log write for the first `UPDATE` or `DELETE` in half a second
(89 against 51 ms). A statement must see every earlier entry of its shard, and on a busy shard some are always in flight, so that
wait stays. On an idle shard the leader could log the statement on condition that the shard is unchanged. That was not built: a
refused entry would leave a gap in the attachment's numbers. [large-groups.md](large-groups.md) has the later runs on 48 and 100 machines.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Who drops a repeated request? | The owner, when it applies the log. No batch number is ever refused ([retries.md](retries.md)), so the leader can acknowledge without knowing | The leader. A new leader would have to load every producer's state within the failover, and a shard could not change streams without it |
| Conflicts of `UPDATE` and `DELETE` | Close the shard in the log. The owner's check is then unchanged | A check when the entry is applied: a replay would need the rows since the statement's snapshot. Closing by a message: the statement's entry may be sent again to the next leader, which knows nothing of it |
| Fresh reads | A read index, carried by the fetch | Leases on the owners: the leader would wait for a dead owner's lease, or for a message to each owner, before it acknowledges |
| The leader's lease | Renewed by a GET of its record. Five a second cost $5 a month | Renewed by PUTs: $65 |
| Streams | One for every eight nodes. A shard follows its owner | By a table's rate: one stream would answer the reads of 100 nodes at normal load |
| Replay after a takeover | The leader reads the store once, for all new owners | Each owner reads it: five times the bytes in a group of six |
| Backlog bound | Credit from the owner. A declined piece goes through the owner, which alone refuses | Refusing at the leader: it would need every node's usage by tenant |

## Simulation

Each of the 20 rules of the log in `simulation/safety-rules.toml` fails within 436 seeds when removed. The first runs found
two faults. A stream whose last shard had left was never trimmed once its leader died, so the group's collector now checks
the leaders. A release removed a shard's jobs while an install was in flight, and the flush that followed took that job's
inputs for free delta files.

Two rules left the list, because a graceful move no longer has to flush or wait for appends to be safe. Two more now
apply only to a WAL of format version 1, which the simulation cannot write; `StoredClusterTest` opens one.

## Leases

Every node listed the leases and read up to 16 each second. It now reads one twice a second and lists them once a minute.
In the simulation an idle node costs under $18.50 a month in groups of 8 and of 48, and the catalog's poll adds $1.05.
The lease went from 3 s, or 5 s for a silent node, to 2.4 s for both. A node that pauses for 1.7 s can now lose its
shards, which matters less since a takeover stops no writer.

## A slow store

With `--store-latency 70,200`, the tenants of `flash-sale.json` with few writers had a write p99 of 312 to 359 ms at normal load. A
writer waits for its own previous batch, so only a lower mean helps it, and a late hedge lowers only the tail. A queueing model,
with log-normal PUTs and 2.5 batches a second for each writer, compared the ways to spend a budget (simulated, write p50 / p99 in ms):

| PUTs a second | Hedge at 1.5 times the median | At the median | Two at once | Three at once |
|---|---|---|---|---|
| 32, store 70,200 | 117 / 344 | 118 / 339 | 104 / 286 | 113 / 277 |
| 50 | 117 / 343 | 112 / 315 | 91 / 248 | 92 / 241 |
| 100 | 126 / 364 | 115 / 321 | 84 / 223 | 77 / 192 |
| 32, store 30,90 | 60 / 150 | 66 / 160 | 67 / 154 | 83 / 224 |

The guess had been that long slots were the cause. But more slots gain nothing on a slow store, because a write waits for all
earlier ones. A leader now measures the mean difference between two PUTs, and sends each slot twice when that exceeds the interval
between PUTs. Both copies are charged to the budget, so the cost does not depend on the store's latency. The budget also follows
rows, which gives that workload 58 PUTs a second instead of 36. The two changes were measured only together, one run each on 32 cores:

| | Write p50, ms | Write p99 by tenant group, ms | Dollars a node-month |
|---|---|---|---|
| `c864c92` | 107 to 116 | 203 to 359 | 154 |
| `873ba1f` | 84 to 88 | 147 to 235 | 189 |

At the lower load of `request-cost.json` the budget is 27, and the same store gave 108 / 254 ms for $73.

## The idle cost on real processes

The simulation's $18.50 became $23.20 in `bench run`. It has no scheduler and no dashboard.

| Cause | Dollars a node-month in a group of 8, from request counts | Change |
|---|---|---|
| The scheduler's lease, renewed every 0.4 s | 4.10 | Every 4 s while no job is assigned. The first version kept the old timeout stored if a renewal was in flight, and lost the lease |
| Status requests counted as reads, so the leader kept renewing its lease | 0.50, and 1.20 with the shorter lease below | They fetch without the lease |
| The collector listed drop markers every 2.4 s | 0.70 | Every 12 s while there are none |

## Slots of a busy stream

With a copy of each slot, a sale made 500 log PUTs a second, because only the minimum interval of 4 ms limited them. Slots are now also a third of a PUT's median latency apart,
where they were a sixth or an eighth. That adds about 2 ms to a write (computed). In `flash-sale-large.json` at multiplier 12, the sale's requests fell from $3,529 to $2,529 a node-month, in one run
each and beside other changes. The target of $1,200 would also need half as many flushes and merges.
