# The commit log on separate machines

## Questions

The commit log had run only on one machine, where no test can cut the power and 48 nodes do not fit.

1. Does `tools/promise-check` pass with power loss and partitions? On a busy machine it failed only its gap limits, with one
   unexplained write gap of 11 s, 28 s after an outage of all servers. Smallest cluster: one machine for each of the 11 servers of
   `local_run.py`, and one for the clients.
2. Does one tenant hold 40,000 rows/s a node on 48 nodes, and survive the loss of its log leader? All its writes now pass
   through one leader, whose capacity is unknown. Smallest cluster: that of [the earlier runs](large-groups.md).
3. Are the answers of a node with 300M rows right, through a takeover? The node, its blob servers and the generator's reference copy
   do not fit on one shared machine. Smallest cluster: one machine for each process.
4. Does one pool of 500 executor processes serve 400 tenants in 8 groups, through a burst of jobs, a long merge and the loss of 100 busy
   executors? 500 JVMs need about 500 GB. Smallest cluster: 20 machines for them, and five for each group.
5. After the second question showed a leader that is limited by its machine's network: what does it carry over loopback? Smallest
   cluster: one otherwise idle machine of 32 cores.

All machines were AMD EPYC virtual machines on shared hosts. Their traffic passed through software tunnels that use their own cores.
*Steal* is the part of a machine's CPU time that its host took. Each row below is one run, and these are all the runs. **No run had
a lost or wrong row.**

## 1. The promise check

The six clients of `local_run.py` ran on 8 cores, against 4 nodes with `--max-backlog-rows 30000`, 3 blob servers (2 cores),
2 schedulers (1) and 2 executors (4). The 14 faults follow `local_faults.py`, with these differences:

- A power loss, which drops unsynced writes, replaces the kill of a node, of a blob server, of a scheduler, of the pool and of all servers.
- The executor is partitioned, not paused, and the blob server that loses power need not be the leader.
- The faults start at fixed times. A node needs 15 to 30 s to become healthy, so some faults follow each other at once, and little
  of the run is under the limit for no fault.

As in `local_faults.py`, a fault lasts until its servers are healthy.

| Commit | Cores of a node | Checked rows | Longest gap without a fault: write, query | Result |
|---|---|---|---|---|
| `eee5151d` | 2 | 1,824,761 | 1.4 s, 2.1 s | **Failed:** two query gaps of 2.1 s (limit 2) |
| `c41fc744` | 4 | 3,874,832 | 0.9 s, 0.7 s | Passed |
| `b1a2af00` | 4 | 3,243,664 | 6.3 s, 1.0 s | **Failed:** one write gap of 6.3 s (limit 2), in the recovery from the outage of all servers |

On 2 cores, the first gap came 20 s after the load began. The leader's machine had no idle time and 12% steal, and the compiler took 0.4 to
0.7 cores on each node. The second came 33 s after the restart of all servers, while the last node took its shards; CPU samples
are missing for it. Nothing was changed for either, and **the pass is on larger machines**, so 2-core nodes may still fail.

| Longest gap at `c41fc744`, s | Limit | Writes | Queries |
|---|---|---|---|
| One node or the log leader: power loss, kill, pause, restart, partition; two empty disks | 15 | 2.9 | 4.2 |
| Group split in halves | 15 | 7.0 | 12.0 (14.4 on 2 cores) |
| Blob server, scheduler, executor, whole pool | 2 | 0.8 | 0.5 |
| Power loss of all servers for 17 s | 77 | 44.4 | 44.1 |

In the last run the power losses hit the log leader and the blob leader. Its longest gaps in the rows of this table were 3.4 and 4.4 s, 1.5 and 10.5 s, 1.2 and 1.2 s,
and 42.8 and 50.2 s.

### The write gap after an outage of all servers

The last run reproduced the local gap of 11 s. Times are in seconds after the power loss.

| Time | Event |
|---|---|
| 41.8 | A node leads the log stream |
| 42.9 to 43.5 | Eight probe writes are acknowledged, although no node serves their shards yet |
| 43.1 to 44.0 | The old leases are revoked, and the probe's shards get their owners |
| 43.5 to 49.8 | No probe write is answered |
| About 50.5 | The first query is answered |

A leader accepts a few rows for silent owners, within their last room (`CreditPolicy`). That explains the early writes. The later ones appear to wait for
credit from the new owners, which first replay the log; this follows from the timing and was not traced. So the recovery took 50 s, against a limit of 77, but the early writes divide
it into two gaps, and the checker applies the limit for no fault to the second. The local gap had the same shape: it began at the end of the outage's own write gap, and ended
0.8 s before the first query.

Refusing the early writes would pass the check and help no client. Letting the leader use the old room until a new owner has replayed would close the gap, but
changes admission, and was built [later](bugs/writes-stall-again-after-outage.md).

## 2. One tenant on 48 nodes

`flash-sale-wide.json`, with 7 blob servers that add 20 ms, 4 executors of 2 slots, and a generator of 8 cores. Nodes had heaps of 6 GiB.
Each letter is another set of machines. The blob servers had 8 cores in A and B, and 4 in C and D. *Encoded* is the change below.

| Set, cores of a node | Commit | Multiplier | Rows/s | p99 of write, lookup, range scan, ms | Leader: cores; MB/s out; retransmissions a second |
|---|---|---|---|---|---|
| A, 4 | `eee5151d` | 1 | 960,000 | 266, 65, 126 | 2.7; 281; 9 |
| A, 4 | `eee5151d`, profiled | 2 | **1,226,000** | 48,726, 6,148, 480 | 3.0; 352; 35 |
| A, 4 | `0cccadd2` (0.3.0) | 2 | 1,921,000, with 5,387 refusals | 5,362, 123, 405 | The three busiest of six: 1.9; 116; 5 to 16 |
| B, 4 | `b4dd8e01`, encoded, profiled | 2 | **955,000** | 62,489, 463, 406 | 2.4; 277; 129 |
| B, 4 | The same | 1 | **768,000** | 38,535, 11,796, 727 | 2.5; 237; 186 |
| B, 4 | `eee5151d` | 1 | **843,000** | 21,447, 1,025, 799 | 2.5; 255; 87 |
| C, 4 | `9d0601e8`, encoded | 2 | **1,239,000** | 45,875, 253, 378 | 2.9; 376; 196 |
| C, 4 | The same, leader killed | 1 | 960,000 | 5,374, 8,065, 8,102 | 2.6; 276; 3, before the kill |
| D, 8 | `c41fc744` | 2 | **1,228,000** | 45,679, 121, 193 | 3.0; 383; 333 |
| D, 8 | The same | 1 | 961,000 | 2,361, 108, 148 | 2.9; 286; 71 |

No run met the p99 limits. In every set some nodes had 10 to 64% steal. In set B a blob server and the generator had up to 57% and 49%.

**One leader carries about 1.2M rows/s on these machines, or 25,000 for each of 48 nodes. Its network limits it.** For each row it receives 108
bytes and sends 290 to 310: the slot, the slot's copy, their hedges, and the owner's fetch. With 8 cores it had 4.8 idle, its loop took 0.45,
and the rate was the same. The tunnel's one thread then took 0.74 cores and the machine retransmitted. That thread
moves 400 to 1,100 MB/s of plain one-way bulk traffic, depending on the machine. The target needs 600 MB/s out and 210 in. 0.3.0 spread those bytes over six leaders, so
this is a regression, which atomic writes cost.

| Option | Result |
|---|---|
| **Encoded:** serialize an entry once, when it is admitted, and copy whole sections afterwards. Kept | A batch of 600 rows has 192 entries. Walking them for the slot and again for the fetch was half of the Java samples of the loop and of the network threads. At 1.23M rows/s those threads went from 0.65 and 0.75 cores (A) to 0.54 and 0.57 (C). That compares different machines, and **the rate did not rise**. [On one machine](#5-the-leader-on-loopback) the gain is within the noise |
| A send buffer of 128 KiB for slots | 1.07M to 1.27M rows/s in a sale of 30 s (C). No gain |
| The same, with slots of 512 KiB, 48 in flight and 5% hedges | 0.73M to 1.45M (C, with 13% steal on the leader). No gain |
| Compress the sections. Not built | An estimated quarter of the bytes, since most are random text. That is short of the target, and costs every group CPU |
| The leader gives up its shards. Not built | 0.6 cores, but only 4 MB/s |
| The receiving node stores the rows, and the leader orders references to them. Not built | The only option that takes the bytes off the leader. A write then waits for two PUTs in sequence, and trimming and recovery must follow references |

The two experiments only changed constants in `SlotPipeline`, `SlotUploader`, `LogConfiguration` and `S3HttpClient`.

**Loss of the leader.** It was killed in the sale at multiplier 1. Its successor led the stream after 0.7 s, and writes resumed. Its four shards had new
owners after 2.4 s, but queries stalled for 8 s, probably while the new leader read those shards' slots back and took the overdue writes.
Latency was normal again after 23 s. Eight requests were repeated.

Wrong guesses:

- The leader's CPU looked like the limit, because 3 of its 4 cores were busy. The run on 8 cores should have come before the change.
- Set B made the change look like a regression, until the unchanged commit failed there too.

## 3. A node with 300M rows

`full-size-node.json` at `9d0601e8`, encoded, with a sale of 600 s instead of 1,800 and `--aggregate-check-interval 200`. The node had 4 cores
and 16 GiB, and the generator its own machine and a heap of 27 GiB. The load took 382 s, and the final check 249 s.

152 s into the sale the node was killed, and one with another name and an empty cache started on its machine. It served all 16 shards after 15 s, of which its
start took 10. All 159,496 checked answers, with 305,395,563 rows, were right, and no write was refused. The run failed the four p99 limits.

| p99 of the median second, ms | Write | Lookup | Range scan | Whole-table aggregate |
|---|---|---|---|---|
| 10 to 80 s before the kill | 68 | 6 | 12 | 31 |
| 40 to 50 s after it | 184 | 446 | 42,729 | None finished |
| 90 to 100 s after it | 73 | 34 | 61 | 39,191 |
| 100 to 110 s after it | 62 | 13 | 19 | 37 |

## 4. 400 tenants and 500 executors

At `c41fc744`, each of 8 groups had 3 nodes, one blob server and a generator, of 4 cores each. Each ran `flash-sale.json` with its own seed and 50 tenants:
1 `sale_large`, 6 or 7 `sale_small` at 250 rows/s, 2 `steady_large`, 10 `steady_medium`, and the rest `steady_small`. So 60 tenants went to 20 times their rate. The pool was 500
executor processes of one slot, on 20 machines of 8 cores.

One tenant submitted 10,000 synthetic jobs of 2 s. After 15 s, while the whole pool was busy, 100 executors were killed. The burst ended after 48 s.

| Quantity | Result |
|---|---|
| Ingest in the sale | 980,000 rows/s, all that was offered, with no backlog refusal |
| Answers | 2,191,818 checked, none wrong |
| Real merges | 17,730 installed. A group's mean wait for a slot was 23 to 27 ms, and the longest of all 1.3 s |
| Groups within every p99 limit | **2 of 8.** Lookup p99 was 35 to 161 ms (limit 50), and write p99 81 to 308 ms (250) |

The misses also occurred before the sale and the burst. The two groups that passed had under 7% steal on every machine, and the two worst
had 18 and 20% on one.

Not shown: the real merges needed only about 30 slots, and the burst was synthetic. One merge was to be delayed by 180 s, but nothing confirms that it
was. The active scheduler's samples were lost, so the fair shares were not checked beyond the wait above.

## 5. The leader on loopback

Eight nodes, three blob servers without replication and the generator shared one machine of 32 cores. The workload was `flash-sale-wide.json` at multiplier 2, with its 192
shards, a backlog bound of 8M rows, and phases of 20, 20 and 30 s. The commits are `7f07ee1b`, which encodes entries once, and its parent.

| In this order | Steal | Rows/s | p99 of write, lookup, range scan, ms | Leader's loop, cores | Nodes' CPU-seconds per million rows |
|---|---|---|---|---|---|
| Encoded, on another machine | 30 to 60% | About 400,000; abandoned | | | |
| Encoded | 18% | 1,242,000 | 26,870, 690, 618 | 0.56 | 11.3 |
| Parent | 0% | 1,847,000 | 11,092, 71, 110 | 0.68 | 10.0 |
| Encoded | 1% | 1,848,000 | 6,947, 70, 123 | 0.70 | 9.8 |
| Parent | 0% | 1,865,000 | 6,996, 61, 102 | 0.76 | 9.7 |
| Encoded | 0% | 1,917,000 | 536, 47, 98 | 0.69 | 9.4 |

Without the tunnel one leader takes 1.85 to 1.92M rows/s, with its loop 70% busy, and misses the write limit. So a faster network would move the limit to about the
target and not far beyond it. **These runs show no clear gain from the encoding.** It stays because the leader's network threads on separate machines used 0.1 to 0.2 cores less with it in
each of three comparisons. It costs one more copy of the uncommitted rows.
