# Latency on separate machines

## Problem

In the first scale-out (commit `de57807`; 6, 24 and 102 nodes), ingest was 84 to 96% of linear at multiplier 2 and 98 to
100% at multiplier 1, but no group met the flash sale's p99 limits. The median group's write p99 was 1.5 to 2.4 s at
multiplier 1, a third of the rate that one machine sustains. The suspects were host steal, first-touch page faults, the
virtual machines' network tunnel, cold JIT, fsync, blob leader elections and garbage collection.

## Method

One group ran at multiplier 1 on four virtual machines, at commit `3727e81`. Each machine recorded, for each second:

- the wake-up delay of a real-time thread on each CPU, which shows a pause of the machine itself;
- the longest safepoint of each JVM, the longest of 10 `fdatasync` calls, and the longest of 20 UDP round trips to each
  other machine;
- steal time, and TCP's retransmissions, timeouts and new connections.

These were joined with the benchmark's p99 for each second.

## Result

| Suspect | Evidence | Verdict |
|---|---|---|
| Garbage collection | Safepoints of at most 36 ms in the sale, and up to 139 ms while steal was 40% | Only with steal |
| fsync | At most 24 ms on the blob servers' machine | No |
| Leader elections | None after the start | No |
| Cold JIT | Lookup p99 of 1.8 s in the first 10 s, and 23 ms in the next 10 | Only in the warm-up phase, which has no limits |
| First-touch page faults | New memory is touched at 250 to 330 MiB/s, against 21 GiB/s when it was just in use. Memory that has been free for 5 s is slow again | Avoided with `-Xms` and `-XX:+AlwaysPreTouch`, which the first scale-out lacked. Not timed by itself |
| Host steal | With no steal, lookup p99 was about 10 ms in most seconds. With 40% on one storage machine, the worst second in ten had 190 to 365 ms | Yes, for queries and writes |
| Lost packets | With no steal, write p99 rose from 110 to about 290 ms in isolated seconds, and to 1.1 or 1.2 s twice. Lookups in those seconds were normal | Yes, for writes |

Retransmissions rose with the bursts of merge transfers. A lost last packet of a WAL PUT waits for Linux's minimum
retransmission timeout of 200 ms, and a lost SYN waits 1 s. WAL slots are acknowledged in order, and a batch waits for
every node that has one of its shards, so one packet delays every tenant of the group.

A second run, with a sale of 120 s, set `net.ipv4.tcp_rto_min_us=20000` and a 1 MiB limit in `net.ipv4.tcp_wmem`. The two
settings were not timed separately, and this run also had less steal (at most 5%).

| | Write p99 | Lookup p99 | Range scan p99 |
|---|---|---|---|
| Limit | 250 ms | 50 ms | 100 ms |
| Default TCP settings | 995 ms | 109 ms | 179 ms |
| Shorter timeout, smaller send buffer | 275 ms | 20 ms | 33 ms |

Its only stall of 1 s fell in the only 10 s in which a storage machine retransmitted a SYN. Three storage nodes opened
1.5 to 3 connections a second in the steady state, and a conditional write was sent again only after 1 s.

## Changes

The store client now sends a slow conditional write again early, and storage nodes open far fewer connections. Four more
runs on two new groups, at `4b94da5`, varied TCP's settings. All had a minimum retransmission timeout of 20 ms.

| Multiplier | Sale | TCP | Timeouts in the group | Write p99 | Lookup p99 |
|---|---|---|---|---|---|
| 1 | 180 s | BBR, 1 MiB send buffer for the whole machine | 1,623 | 484 ms | 25 ms |
| 2 | 180 s | The same | 5,343 | 6,439 ms | 47 ms |
| 1 | 120 s | CUBIC, 420 KB receive window on the routes between the machines | 372 | 340 ms | 28 ms |
| 1 | 120 s | CUBIC, 200 KB receive window on those routes | 191 | 178 ms | 22 ms |

The last run was the first on separate machines to meet every limit, and [the scale-out](#scale-out-results-as-published-at-d327972) uses its
settings. Each row is one run, and the last two had different machines. Nearly all retransmissions came from the blob
servers' machine, which sends whole files to executors and nodes. The window bounds the burst that one connection can put
into the tunnel. At multiplier 2 the group still acknowledged the whole offered 480,000 rows/s, with no machine over 70% busy
on average.

## The scale-out

With those settings, at `e257eac`, the median of 17 groups had a write p99 of 883 ms and a lookup p99 of 23 ms, against
2.4 s and 0.7 s in the first scale-out. Over all 22 groups, the rank correlation of write p99 was 0.83 with the group's TCP
timeouts and 0.30 with the steal of its worst machine. The storage machines were 23 to 53% busy and the blob machines 44 to 68%.

The timeouts came in waves, at about the same seconds of the sale in the two groups that were examined, and mostly from the
blob machine. That suggested a cause that grows with the pool: a group that can borrow 102 slots starts a whole wave of
merges at once, where a group alone has 6. To test it, one group ran afterwards with a pool of 42 slots to itself.

| Sale | Timeouts | Write p99 | Lookup p99 |
|---|---|---|---|
| 120 s | 150 | 291 ms | 24 ms |
| 180 s | 190 | 245 ms | 61 ms, with 8% steal on a storage machine |

Both runs missed one limit narrowly, but had fewer timeouts than any group of the scale-out. So the slot count alone does
not cause the tail. Two explanations remain untested: that 88 busy machines lose more packets in the network that they
share, and that a blob machine loses more when it sends to 17 executor machines than to 3. A limit on a group's concurrent
merge transfers, and blob servers on three machines instead of one, were not tried.

In three groups of these runs, some hundreds of requests failed with `UNAVAILABLE` ("does not respond") in the first 3 s of
the warm-up phase. All were repeated successfully.

## Where the time goes

The next experiments used default TCP settings, one blob server to a machine, and a sale of 80 s. Each machine recorded
its traffic and UDP round trips for each second, and afterwards each socket's retransmissions and duplicate
acknowledgements, whose difference is the real loss.

- **The slow seconds came every 10 s.** In them each blob server sent 100 MB/s, against 6 MB/s in between, and round trips
  rose from 5 to 50 ms. All shards of all nodes had begun together, so they reached the WAL's limit of 1,000 slots together,
  and their uploads, merges and downloads came as one burst.
- **The tunnel dropped packets of file transfers.** Its own connections lost none. Of about 4,500 lost segments, 3,060 were in
  the blob servers' responses and 660 in the executors' uploads. About 450 were the storage nodes' requests and 200 their
  responses to clients, which met the same full queue.
- **A write takes about six and a half round trips**: client to node, node to owner, owner to blob server, the body
  to a peer, the key to the leader, half of the Raft entry in progress, and its own. Queueing delay counts each time.

Timers in the blob servers, without any loss, on the two followers of a group with 2-core blob machines:

| Part of a WAL PUT | Median, ms | p99, ms |
|---|---|---|
| Receiving the body, and the added 20 ms | 20 | 23 to 35 |
| Two synced copies (the local sync alone) | 6 (1) | 34 to 36 (3 to 11) |
| Commit through the leader | 14 | 62 to 64 |
| The whole PUT, at the node | 44 | 111 |

| Change, in this order | Write p99, ms | Lost segments |
|---|---|---|
| `1c7122a`, blob machines of 2 cores | 543 | Not counted |
| A node spreads its flushes evenly over the period | 301 | About 4,500 |
| Also `rto_min 20ms` on the routes. Not kept | 284 | About 5,000 |
| File transfers get their own connections with 128 KiB socket buffers | 333, and 211 in a later run | About 140, in the later run |
| Also at most 6 transfers at a time in a process. Not kept | 285 | About 30 |
| Blob machines of 4 cores instead of 2 | 132 | Not counted |

The rows are single runs on two sets of machines, and most of the 2-core blob machines' runs had one with 5 to 11% steal. So
only the first change and the last are clearly above the noise in latency. The tunnel's threads and the server together kept
2 cores 45 to 65% busy. Three alternating pairs on the 4-core layout then compared `1c7122a` with the two changes that were kept:

| In 56 s of the sale | Before | After |
|---|---|---|
| Write p99 of the median second, ms | 125, 120, 168 | 120, 114, 116 |
| Of the worst second | 319, 326, 471 | 160, 171, 160 |
| Seconds above 250 ms | 6, 7, 15 | 0, 0, 0 |

### One slow blob server

Of five groups that shared a pool, three met every limit, with a write p99 of 156 to 208 ms. The others had 389 and 1,365 ms,
and each had one blob machine from which the host took 17 and 24% of the CPU time. A third of the WAL slots went to that server,
and a hedged write went to the same one. Now a node avoids a server that is clearly slower than the others, hedges to a
different server, and a blob server replicates WAL objects to its faster peer. These were timed only together, on four groups at
the same time, each with 5 to 55 ms added to what one follower sent:

| | Write p99, ms |
|---|---|
| Before | 2,185 and 1,636 |
| After | 319 and 198 |

That does not help when the slow server is the leader, as it was in the group with 1,365 ms. A leader could compare its
heartbeats' round trips with those between its followers and hand over. That was not built: on a saturated machine the leader
is always the slowest, and the transport has no leadership transfer.

## The scale-out with those changes

At `0b6740e`, with default TCP settings and three blob machines of 4 cores a group, the median of 17 groups had a write p99 of
171 ms, against 883 ms before, and 20 of 22 groups met the write limit, against 2. The layout changed together with the code,
from 28 to 36 cores a group, so the alternating pairs above are the evidence for the code alone. A group had at most 20 TCP timeouts,
against 384 to 3,917. The rank correlation of write p99 was now 0.68 with the steal of the group's worst machine and 0.41 with its
timeouts. Six groups had a blob machine with 10 to 15% steal, and their write p99 was 147 to 237 ms.

In one group a storage node did not answer a client's probe for a second in the sale, and 482 requests were repeated. The cause is
not known, and the group still met every limit.

## Wrong guesses

- The first scale-out blamed steal, which reached 36%. Steal explains slow queries, but the write stalls came without any.
- The smaller send buffer looked like a gain in the second run. On new machines the blob servers' machine retransmitted
  35,000 segments with it, against 7,300 in the first run without it. The setting also applies to the tunnel's own
  connections, which in the second run had already grown their buffers. That explanation was not tested by itself.
- Packet loss looked like the cause of the tail, because the two were correlated. Removing 97% of the loss did not move the p99.
  Both came from the bursts, and the rest from blob machines that were short of CPU.

## Scale-out results, as published at d327972

### Scale-out

Each node group ran its own `flash-sale.json`, against one pool that all groups of that size shared:

```sh
bin/mergepool bench run workloads/flash-sale.json --seed S --secrets-file secrets.json --node ADDRESSES
```

![Ingest against the node count, and each group's write p99 against the CPU steal of its worst machine](scale-out.png)

| Groups | Storage nodes | Executors | Rows/s in the sale | Of linear | Answers checked | Wrong | Write p99 (limit 250 ms) | Lookup p99 (limit 50 ms) | Groups within every limit |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 6 | 3 | 240,723 | 100% | 276,001 | 0 | 250.1 | 93 | **0** |
| 4 | 24 | 12 | 959,913 | 100% | 1,101,504 | 0 | 153 (140 to 229) | 31 (20 to 35) | 4 |
| 17 | 102 | 51 | 4,079,127 | 100% | 4,682,323 | 0 | 171 (135 to 265) | 28 (16 to 98) | **15** |

A p99 is that of the median group, with the range over the groups. Linear means the offered rate of 40,000 rows/s a node,
which is the design target. The machines were not saturated, so this shows no maximum. No write was refused, and every backlog
drained in about 4 s or less.

**3 of the 22 groups missed a limit.** All three missed the lookup limit, and two of them the write and range scan limits too.
They are the three groups whose load generator's machine lost the most CPU time to its host, 12 to 17%. The
[journal](scale-out.md) has the parts of a write's latency.

| Subject | Setup |
|---|---|
| Run | One, at commit `0b6740e`, with the three sizes at the same time. The groups of a size began within 28 s of each other |
| Machines of a group | Six AMD EPYC virtual machines: two of 8 cores with three storage nodes each (3 GiB heaps), three of 4 cores with one blob server each (`--dedicated-cpus`, 20 ms of added latency), and one of 8 cores with the generator and three executors of 2 slots. 132 machines and 792 cores in all |
| Events | Each group had an executor killed in the sale, and submitted the 10,000-job burst. The scale-down was skipped |
| Preparation | Fixed and pre-touched heaps, and huge pages for ZGC. Default TCP settings |
| Noise | Traffic passed through software tunnels that use the machines' cores, with 0 to 20 TCP timeouts a group in the sale. The host took up to 17% of a machine's CPU time, averaged over the sale, and processors differ in speed by up to a factor of 2 |

Give blob servers CPU to spare. With blob machines of 2 cores, shortened runs of one group had a write p99 of 211 to 333 ms.

pool.md has the scheduler's figures for 3,000 and 30,000 nodes.

### Capacity for 3,000 nodes

The target is 23 million rows/s at the peak: 450 nodes in a sale at 40,000 rows/s and 2,550 at 2,000, with 500 executors of 8
slots. CPU figures are means over the 17 groups of the 102-node run.

| Quantity | Measured | Extrapolated to the region |
|---|---|---|
| Total ingest | 4.08 million rows/s on 102 nodes, all at the sale's rate | 5.6 times the rows on 29 times the nodes. Groups share only the pool |
| Storage node CPU | 0.9 cores at 40,000 rows/s, and 0.51 at 5,800, both with 130 to 170 queries a second. One machine has the highest rate of a node | About 1,700 busy cores. The target's 245 queries a second would add to that |
| Executor CPU | 3.0 CPU-seconds per million rows, at a write amplification of 1.5 | 68 of the 4,000 slots. About 180 at an assumed amplification of 4, for shards of 6 GB |
| Blob service | 1.9 cores for a group of 6 nodes in a sale | One service for each group, or Amazon S3 |
| Scheduler | 811 jobs/s from 3,000 node and 500 executor connections, with synthetic work | The target itself |
| WAL requests | Up to 143 PUTs/s a node, whatever the row rate; this follows from the 7 ms slot interval | Up to 429,000 PUTs/s: $7,700 an hour at an assumed $0.005 per 1,000. `--wal-slot-interval-millis 50` cuts that to a seventh for about 22 ms more mean write latency |
| Write p99 | Within its limit in 20 of 22 groups, and at most 265 ms. The median group had 153 ms at 24 nodes and 171 ms at 102 | No estimate: it depends on the store's latency and on the slowest machine of a group |

Not measured: groups of more than six nodes, nodes with 100 GB of data, and Amazon S3.
