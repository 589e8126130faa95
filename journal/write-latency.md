# Write latency in the flash sale

## Problem

Write p99 of the 12-shard tables limited the flash sale to multiplier 3.4, with a third of the nodes' cores idle
([node-throughput.md](node-throughput.md)). Each writer has one batch outstanding, so p99 follows from the mean time of one
write, S. A simulated writer with the workload's batch sizes and arrivals, and a standard deviation of 0.15 S, stays under
250 ms up to:

| Multiplier | 2.2 | 3.4 | 4.2 | 5.0 | 5.5 | 6.0 | 6.6 |
|---|---|---|---|---|---|---|---|
| Highest S, ms (simulated) | 68 | 55.5 | 50 | 45 | 42.7 | 40.5 | 38 |

The store adds 20 ms. Near the limit, one millisecond is worth about 4% of ingest.

## Method

The host's speed drifts by more than any one change gains, and comparing variants in turn resolved only 5 ms. A temporary
patch now gave each of up to eight changes a pseudorandom on or off state in every 500 ms of wall-clock time, the same in
all processes, and timed each stage of a write. A regression over 140 to 200 windows of one shortened sale gives every
change's own effect, with a standard error of 0.3 to 2 ms. It cannot see an effect that takes seconds to build up, such as a
growing backlog; see the last wrong guess.

## Two faults

**A race between two timers cost a whole slot.** The stages did not add up: a PUT took 36 ms and a write 66 ms inside the
receiving node, and 5 ms more slot interval cost 5.9 ms instead of 2.5. The inbox of writes and the WAL each set a timer for
the next slot. If the WAL's expired first, the slot left almost empty, and the inbox's writes then set the WAL's timer for
the next slot, which repeated the race. One of six nodes nearly always lost it. Every earlier comparison of forwarding
designs had measured this race. The slot now drains the inbox itself. In consecutive runs at multiplier 3.4, S went from
69.6 to 54.3 ms, with the fix on in three quarters of the second run's windows.

**Thread priorities had no effect across processes.** The local cluster started each process with `setsid`, and Linux then
schedules it as a group of its own. A loop under `SCHED_IDLE` took half of a core from a loop in another session, and none
from one in the same session. That is why niceness had shown nothing in [blob-data-path.md](blob-data-path.md). A role that
has its own CPUs now stays in the launcher's session, and the blob server's separate event loops for large transfers
(`a15536c`) are back, at idle priority together with the compiler threads.

## Each change by itself

Effects on S in ms, one per run. The runs were at multipliers 3.4 to 6.6 after the first fix; runs in overload are left out.

| Change | Effect on S | Other effect | Kept |
|---|---|---|---|
| Blob transfers and compilation at idle priority | -9.1 | Raft entry 2.2 ms faster | Yes, with `--dedicated-cpus` |
| Forward each write at once, instead of 2 ms before the slot | -1.6, -3.2, -3.3, -3.0, -2.0 | Nodes +0.2 to 0.5 cores; 100 lines less | Yes |
| Slots of 7 ms instead of 10 | -0.9, -1.9, -1.9, -2.1; +3.1 and -0.3 on a busy host | Nodes +0.3 cores, blob +0.1, 43% more WAL PUTs | Yes |
| Slots of 5 ms instead of 7 | -0.6, -1.2 | Blob cores saturate | No |
| A creation waits 0.5 ms for its burst instead of 2 | -0.3, -2.5, -1.4, +0.6 | More log entries | 1 ms |
| No wait instead of 1 ms | -0.6, -0.2, +0.1 | | No |
| Both followers get each entry at once (`0993a7c`) | -0.5, -0.5, -0.5 | More appends and syncs on the blob cores | No |
| All WAL PUTs to one blob server | -3.3, +0.6, -1.0, -1.1, -0.5 | Blob -0.05 cores; uneven load | No |
| Resolve keys 2 to 3 ms after the PUT starts | -0.4, -0.7, -0.4, -0.1, 0, +1.0 | | No |
| Two or three worker threads instead of twelve | -0.7, +0.4, -0.7, -0.3 | Nodes -0.1 cores | No |
| Forward 4 ms ahead; 1 ms ahead | +1.6; +0.8 | | No |
| Scheduler slices of 0.1 ms for the blob server's other threads; for the node's network and log threads | -0.3; +1.0 | | No |
| A node's compiler, collector, transfers and background work at idle priority | -1.7; +0.1 without the transfers | Aggregate p99 of 373 ms in that run | No |
| No limit on concurrent large disk transfers | +0.9, +0.2, +0.9 | | No |
| Large disk writes of 1 MiB instead of 256 KiB | +0.5, 0, +0.1, +0.5 | | No |

Netty's leak detector took about 1% of a node's profile and is off. It was not timed by itself.

## Wrong guesses

- **The machine caps its total CPU.** Overloaded runs showed steal time and long run-queue waits beside idle cores. A
  spinning loop on 24 cores lost under 1%. The waits come from bursts: all nodes act on the same slot at the same instant.
- **Everything that lowers S raises ingest.** With 5 to 7 ms slots and both followers at once, S was 41 ms at multiplier 6.0, but
  the WAL's work left too little CPU for transfers at idle priority. The backlog reached its bound early in the sale and
  writes were refused. Idle priority is therefore off by default.

## What limits it now

Means in ms on an idle machine, in a shortened sale with the timing patch:

| Stage of a 12-shard write | Multiplier 5.5, slots of 7 or 10 ms | 6.6, slots of 5 or 7 ms |
|---|---|---|
| The store's added latency and receiving the body | 20.3 | 20.4 |
| Two synced copies of the body | 2.0 | 2.1 |
| Metadata commit, of which one Raft entry is 2.3 to 2.5 | 3.7 | 4.1 |
| The node's S3 client and two thread hand-offs | 1.9 | 2.1 |
| Waiting for the slot, and publishing the rows | 5.3 | 4.7 |
| Forwarding, and the slowest of six nodes | 5.0 | 8.0 |
| The client and its connection | 1.8 | 2.5 |
| **S** | **40.0** | **43.9** |
| S allowed | 42.7 | 38 |
| Node cores of 12 | 8.6 | 10.3 |
| Blob cores of 3, without about 0.2 of interrupts | 2.4 | 2.5 |
| Disk writes, MB/s | 728 | 723 |

Three times the baseline's 2.2 is 6.6. There the nodes are 85% busy and the blob cores about 90%, so every hand-off waits for
a core, and S is 6 ms too high. The two ways to trade CPU for latency, shorter slots and more log entries, are used up: both
starve the merges' transfers. The stages that no CPU can shorten are the store's 20 ms, half a slot and two rounds of syncs
of about 1 ms each, or 25.5 ms. The other 18 ms are some 35 thread hand-offs and the work between them, in profiles whose
largest single entries are context switches and wake-ups (8% on nodes, 15% on blob servers).

Not built, with the most that each could save: acknowledging before the rows are published, with readers waiting instead
(2 ms); sending the log entry together with the body (2 ms); a protocol lighter than gRPC between nodes (about 1 node core).
The first two change when a write becomes visible or durable, and together would still leave S at 40 ms.

## Result

`0b6740e` passes multiplier 5.2 on three seeds and fails 5.46, alternating with the baseline at 2.1: 2.5x, against a target of
3x. [The last section](#flash-sale-results-as-published-at-d327972) has the runs. Shortened sales without events had passed 5.5.

Two costs are open:

- **Less slack on a slow host.** There, `bench search` passed 3.13 once and failed 4.2, 3.81, 3.46, 3.29, 3.13, 2.99 and 2.84.
  At 3.46, 3.29 and 2.84 the backlog reached its bound 9 to 14 s into the sale. A run at 3.8 showed 2.4 to 2.65 blob cores
  busy before the sale, and the compiler and transfer threads each waiting ten times as long as they ran. With 10 ms slots, at
  3.4, that was 2.0 cores, and the backlog still peaked at 977,000 rows. Untried: leaving the compiler at normal priority,
  and a slot interval that grows when the store slows down.
- **The peak backlog rose** from 522,000 rows at 3.4 to 779,000, and the bucket's peak stayed at 2.1 to 2.35 times the live data
  although the WAL limit was halved. We had expected 1.8.

## Flash-sale results, as published at d327972

The headline is the highest ingest that `workloads/flash-sale.json` sustains with every answer right, no backpressure, and its p99, backlog, memory and disk limits held through an executor kill, a scale-down and a 10,000-job burst. It runs 40 tenants on six storage nodes that share 12 cores, with 20 ms of store latency. benchmarks.md has the method.

```sh
bin/mergepool bench run workloads/flash-sale.json --rate-multiplier M --seed S --stop-early
```

Mergepool sustains **1,247,000 rows/s** (multiplier 5.2) on three seeds. These are all the runs of one comparison, in their order, on an otherwise idle virtual machine with 32 AMD EPYC cores. None had a wrong answer. The failed runs stopped early.

| Version | Multiplier | Seed | Result | Rows/s | Worst p99 in ms: write (limit 250) | Lookup (50) | Range scan (100) | Aggregate, group-by (1,000) |
|---|---|---|---|---|---|---|---|---|
| Tag `baseline` | 2.1 | 91 | Passed | 502,877 | 179 | 27 | 67 | 54, 81 |
| Current | 5.73 | 91 | Failed | | 376 | 31 | 43 | 61 |
| Current | 5.46 | 91 | Failed | | 267 | 22 | 36 | 38, 84 |
| Current | 5.2 | 91 | Passed | 1,246,858 | 244 | 19 | 30 | 38, 68 |
| Tag `baseline` | 2.1 | 92 | Passed | 503,904 | 219 | 36 | 82 | 60, 89 |
| Current | 5.2 | 92 | Passed | 1,249,187 | 214 | 17 | 27 | 32, 67 |
| Tag `baseline` | 2.1 | 93 | Passed | 505,962 | 196 | 28 | 58 | 50, 64 |
| Current | 5.2 | 93 | Passed | 1,248,847 | 198 | 15 | 22 | 31, 65 |

That is 2.5 times the baseline's rate here, where it was not tried higher, or 2.4 times its best result on another machine (526,879 rows/s). The baseline ran its own, slower load generator.

**The rate depends on the host.** On a machine of the same type whose host was busy, and where the same work took about 1.4 times the CPU, `bench search` passed one of eight trials between multipliers 2.8 and 4.2 before it was stopped. Four trials missed the write limit. Three had writes refused early in the sale: WAL appends left the blob servers' cores too little time for flushes and merges.

Write latency sets the limit. Each writer has one batch outstanding, and a batch waits for the slowest of up to six WAL objects. [The journal](write-latency.md#what-limits-it-now) has the stages of a write and the roofline.

### Cost per million rows

At multiplier 5.2, through the final drain, queries included. Ranges cover the three seeds.

| Resource | Amount |
|---|---|
| CPU-seconds of storage nodes | 8.6 to 8.9 |
| CPU-seconds of blob servers, executors, schedulers | 2.3 to 2.4, 1.5, 0.14 |
| Blob bytes written and read | 271 MB, 322 MB |
| Blob requests: PUT, GET, HEAD, batch delete | 1,201, 469, 67, 14 |
| Rows that merges wrote per ingested row | 1.7 |

The backlog peaked at 779,000 rows on a node, and disk use at 12.5 GB. The whole bucket, with the WAL and files that await deletion, held 1.3 times the live data after the drain. Its peak was 2.08 to 2.35 times, above the target of 2; that of the files in the manifests was 1.45 to 1.63 times. scaling.md extrapolates to a region.

### Failures at the peak

The rates above include the workload's executor kill. This table has three runs on the same kind of machine at multiplier 4 (960,000 rows/s), with a sale of 120 s and two `kill` events instead of the workload's. No answer was wrong.

| Killed process | Longest stall | Until write p99 is under its limit | When the process returns |
|---|---|---|---|
| Blob server | 0.33 to 0.41 s for writes | 1 to 2 s | Write p99 of up to 0.6, 1.3 and 5.1 s, above the limit for 2, 8 and 15 s. In two runs the backlog reached its bound and writes were refused |
| Storage node | 4.1 to 5.2 s for requests to its shards. One run refused writes for 2 s afterwards | 9 to 12 s | Write p99 of up to 0.65 s, above the limit in 9 or 10 of the next 39 seconds |

### What offloading buys

These runs of version 0.1.0 cut the sale to 60 s at multiplier 2.5, without events, and alternate two layouts of 16 cores for nodes and executors. Each cell has three runs. Builds on the machine's other cores shared its disk, and five runs missed the write limit. No answer was wrong.

| Cores | Write p99, ms | Lookup p99, ms | Range scan p99, ms | Node cores used | Executor cores used |
|---|---|---|---|---|---|
| 12 for nodes, 4 for executors | 778, 313, 356 | 13, 24, 26 | 18, 36, 40 | 6.7, 8.1, 8.6 | 1.4, 1.7, 1.8 |
| 16 shared by both | 263, 418, 221 | 19, 28, 18 | 28, 40, 27 | 8.8, 9.1, 8.6 | 1.6, 1.4, 1.9 |

At equal total cores, no difference in latency shows above the noise: merges need under 2 cores here. What the pool offers is that its size follows the merges of all groups, and that a node's cores never have to.

In the current version, jobs, output checks, downloads and installs take 2.5% of a node's CPU, in one profile at multiplier 1. That is 19% of what the merges take, against a target of 10%; [the journal](pool-work-on-nodes.md) has the parts.

### ClickHouse

Tuned ClickHouse 26.7 sustains **368,204 rows/s** (multiplier 1.54) with the same operations, queries, p99 limits and 24 cores, on another machine of the same type. Mergepool's rate is 3.4 times that. ClickHouse writes one copy to tmpfs and meets no faults; `bench clickhouse` lists the differences. Each row is one run with one seed, and none had a wrong answer.

| Multiplier | Result | Rows/s | Cores busy | Worst p99 in ms: write (limit 250) | Lookup (50) | Range scan (100) | Aggregate, group-by (1,000) |
|---|---|---|---|---|---|---|---|
| 1.54 | Passed | 368,204 | 17.8 | 135 | 39 | 80 | 370, 933 |
| 1.68 | Failed, stopped early | | 18.5 | 222 | 75 | 135 | 570, 886 |
| 2.5 | Kept up, but failed the limits | 596,698 | 22.1 | 4,878 | 112 | 221 | 1,424, 3,351 |

Queries take most of its CPU, so this is not its rate for bulk loading. The [journal](clickhouse-ingest.md) has the tuning and the other runs.
