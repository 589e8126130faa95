# Thread scheduling and hand-offs on the request path

## Problem

With the group log, `flash-sale.json` failed multiplier 5.2, which d327972 passed: write p99 was 268 to 290 ms, on nodes that
used 9.5 of 12 cores. `flash-sale-large.json` missed its write limit at multiplier 8, with lookups close to theirs. The nodes' profile was flat.
Network threads had 31 to 38% of it, and no method of ours more than 1.2% by itself.

All machines were AMD EPYC virtual machines. The *local* runs are scaled-down copies on 12 cores of a busy one, whose speed
changed by half within a run.

## Roofline

| Resource | Measured in `flash-sale.json` | At multiplier 8.4 | Available |
|---|---|---|---|
| Node cores | About 3 fixed, and 5.3 for each million rows/s | 13.6 | 12 |
| Disk writes | 275 bytes a row on two servers; 737 MB/s at multiplier 6 | 1,030 to 1,100 MB/s | 880 to 1,100 |
| Mean time of a write | 37.5 ms at multiplier 4.6 on a slow host | At most 33 ms, because each writer has one batch in flight | The PUT alone takes 30 ms at multiplier 6 |

So 2.0M rows/s exceeds two resources and leaves 3 ms for everything but the PUT. One millisecond of a write is worth about 3% of ingest.

A thread that wakes starts with cold caches. At normal load a node spent 0.42 cores on 1,700 thread activations a second, or 250 µs
each, and a lookup on another node takes about 13 of them.

## Each change by itself

As in [write-latency.md](write-latency.md), a temporary patch gave each change a pseudorandom state in every 500 ms, and a
regression over the windows gives its effect on the clients' mean. The local run has 450 windows: half of the tenants at
multiplier 3, with the blob servers' files in memory. The full-size run has 370 windows, on 32 cores at multiplier 4.6.

| Change | Write, ms: local (mean 31.3, standard error 0.16) | Full size (37.5, 0.47) | Query, ms: local (7.2, 0.18) | Full size (6.9, 0.14) | Kept |
|---|---|---|---|---|---|
| Nice value 7 for a node's scans, key searches, flushes and installs | -0.42 | +1.07 | -0.55 | -0.13 | Yes |
| Nice value 7 for a blob server's large transfers | -0.11 | -0.59 | +0.13 | +0.45 | Yes |
| `SCHED_BATCH` for the threads with that value; nodes use 0.12 cores less | -0.47 | -1.03 | -0.44 | -0.36 | Yes |
| Time slices of 0.4 ms for network, log and store threads | -0.41 | -0.51 | +0.06 | -0.15 | Yes, for every other thread |
| Commit a slot on the thread that received the response | -0.26 | -0.63 | -0.33 | -0.06 | Yes |
| Other metadata requests share a slot's Raft entry, which waits for nothing; blob servers use 0.08 to 0.14 cores less | -0.34 | -0.08 | -0.09 | +0.08 | Yes |
| Append over a connection of the receiving thread; nodes use 0.03 to 0.10 cores less | -0.24 | +0.81 | -0.16 | +0.06 | Yes |
| 4 slots per median PUT instead of 6 | +1.40 | +2.37 | +0.04 | +0.11 | No; now 8 if the store's latency varies little, which was not timed by itself |
| Send a call's last messages in one task of the network thread (`52a7971`) | -0.33 | +0.41 | +0.02 | +0.11 | No |
| Nice value 7 for the compiler, the collector and a node's transfers | -0.34 | +0.10 | -0.50 | +0.02 | No |
| Nice value 4 for threads that apply writes or run lookups | -0.43 | +0.13 | +0.05 | +0.18 | No |
| Periodic fetches every 50 ms instead of 25; nodes use 0.10 to 0.13 cores less | +0.01 | -0.63 | -0.03 | +0.04 | No: credit would be twice as old |

The first and the seventh row disagree between the runs. At full size both differences lie in the PUT itself, so we took them
for the disk's noise, but did not repeat the run. In two other local runs, at 65 to 80% utilization, the nice value lowered the median of each second's lookup p99 from
27.8 to 24.7 ms, and, with a value of 10 on more threads, from 42 to 35 ms. `SCHED_IDLE`, which [blob-failover.md](blob-failover.md) rejected, gave 40 ms there and doubled the aggregates' p99.

Linux schedules each session as a group, so a role that has its own CPUs stays in the launcher's session. That, and handling
query messages on the network thread, were not timed by themselves.

## Comparing nodes of one run

Each node of a local run had its own options, so the host's speed affected all alike. One run each.

| Option | Effect | Kept |
|---|---|---|
| The compiler thresholds of the blob server | 0.12 instead of 0.23 compiler cores in the first 15 s of the sale; the control was the log's leader | Yes |
| Thresholds a third as high | No further gain | No |
| Wider inlining limits | No change in any other thread; the compiler took 60% more | No |
| One network thread instead of three | 16% less network CPU, or 5% of a node | No: the log's leader needs about a core, and any node may lead |
| Huge pages for ZGC's heap, with `MADV_COLLAPSE` | 2%, within the noise, and 5 to 19 s to collapse 4 GB | No |

## What remains

Lookups limit `flash-sale-large.json`. The table has their mean stages in ms, from the arrival on the receiving node, in one
shortened run on 32 cores at multiplier 12.

| Lookups | Planning | To the owner | Waiting for the log | Reading the row | Back | Total |
|---|---|---|---|---|---|---|
| Middle half | 0.7 | 0.7 | 1.9 | 0.6 | 0.8 | 4.7 |
| Slowest 2% | 4.1 | 4.0 | 13.2 | 1.5 | 3.4 | 26.1 |

The clients' p99 was 51 ms, because the load generator itself paused for about 28 ms each second. Inside the nodes every stage
grows, so no single queue is the cause, and a local profile showed little waiting for locks. Two candidates are untested:

- **ZGC's entry barriers.** After each phase of a collection, the first call of every compiled method enters the JVM.
  That took 2% of a node's CPU, or about 100 ms a collection, mostly on the threads of requests. We suspect the `cpuid`
  instruction in it, which a hypervisor intercepts. A node allocates 2 KB a row. Sizing two arrays of keys in advance
  addresses a tenth of that, and was not timed.
- **The read index.** Leases on the owners would remove four of a lookup's thread activations, at the price that
  [group-log.md](group-log.md) describes.

Short queries still cost more than in d327972. Two nodes on 4 local cores served 1,560 queries/s and 17,500 rows/s, in
three alternating pairs of runs with no wrong answer. The new engine no longer falls behind, but it uses about a quarter more CPU,
nearly all of it on network and lookup threads.

| Version | Node cores | Lookup p99, ms | Range scan p99 | Aggregate p99 | Write p99 |
|---|---|---|---|---|---|
| d327972 | 2.50, 2.24, 2.40 | 21, 17, 17 | 29, 25, 24 | 31, 24, 23 | 59, 56, 57 |
| `47c5c6b` | 3.00, 3.34, 2.72 | 24, 38, 25 | 33, 50, 33 | 58, 141, 72 | 79, 94, 81 |

## Wrong guesses

- **Code stays in the first compiler's tier.** After 150 s it was under 3% of the samples. A start of the sale that saturated the nodes for
  12 s came from our shortened warm-up, and disappeared with the workload's 60 s.
- **The kernel writes the block cache back in bursts, which delay the log.** Writeback stayed under 130 MB. The run with the spikes had
  72 s of steal time.
- **A lighter protocol between nodes.** We estimated 11% before reading the profile, in which gRPC's part of those messages is about 5%. Not built.
