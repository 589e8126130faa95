# Storage node throughput

## Problem

The baseline passes `flash-sale.json` at multiplier 2.2 ([baseline.md](baseline.md)). Above that the six nodes saturate their 12 cores. The first profile was a surprise: the nodes used 6 cores in the normal phase, at a seventh of the sale's rows, so most of the cost was per request and not per row.

| Share of node CPU at multiplier 2 (async-profiler, busy machine) | % |
|---|---|
| Netty, gRPC and thread handoffs | 25 |
| Scans, of which Zstd 6.5 | 20 |
| AWS SDK, mostly WAL PUTs | 12 |
| Key resolution and publication | 11 |
| JIT compiler, still at 110 s | 10 |
| Garbage collection | 7 |

Roofline: a row is about 130 bytes in Arrow form and is copied about eight times, some 0.1 µs; key resolution is about six cache misses, some 0.6 µs. The baseline spends 25 µs. A wake-up of another thread costs 10 to 30 µs on these virtual machines, and a batch of 250 to 500 rows causes about 40 of them across up to six nodes.

## JVM options

A third of the flash sale (2 nodes on 4 cores, one blob server, multiplier 3, 100 s) on 8-core virtual machines. Each row is one run beside one reference run on the same machine, so differences under about 10% are noise. Figures are node cores in seconds 10-30, 30-60 and 70-100 (the sale).

| Change | With | Reference | Kept |
|---|---|---|---|
| Huge pages, fixed and pre-touched heap (reference: defaults) | 3.60, 2.08, 2.91 | 3.96, 2.75, 2.94 | Yes. It is the reference below |
| C1 only | 1.69, 1.63, 3.36 | 2.75, 1.84, 2.72 | No: slower at the peak |
| One network thread, `ActiveProcessorCount=2` | 2.45, 1.76, 2.55 | 2.64, 2.00, 3.22 | One network thread per four CPUs |
| Less inlining (`InlineSmallCode=800`, `FreqInlineSize=120`, `MaxInlineLevel=8`) | 2.00, 1.52, 2.33 | 2.55, 1.81, 2.63 | Yes |
| Parallel collector | 3.82, 2.45, 3.22 | Not run | No gain seen |
| ZGC | 3.85, 2.51, 3.28 | Not run | No gain seen |
| Still less inlining and no escape analysis | 2.18, 1.58, 2.93 | 2.45, 1.76, 2.55 (older code) | No |

`PerMethodTrapLimit=0` and `PerBytecodeTrapLimit=0` are meant to stop the deoptimization wave when the sale first takes new branches. They and `UseCompactObjectHeaders` were only measured together with other changes; the one run of that round that passed had the trap limits.

## Code changes

These were not timed one by one: a quiet 32-core run takes seven minutes.

- Forwarded writes and small scans share one stream per pair of nodes instead of one call each. A small scan also no longer ends with a cancelled stream.
- A call reaches its request thread once instead of once per message (`CallExecutors`), and gRPC uses epoll.
- PUTs skip the SDK's request pipeline (client CPU 1.03 to 0.55 cores at 1,050 PUTs/s), and decoded string pages are cached (Zstd 6.5% to 1%).
- A WAL slot starts every 10 ms instead of 7. Blob servers pay per request: in the normal phase they used 2.2 cores at 7 ms, 1.8 at 10 ms and 1.7 at 14 ms (different commits).

## Wrong guesses

- **`InitialRAMPercentage=100` does not fix the heap size.** G1 shrank the heap at each remark and grew it inside the next young pause, with pre-touching: pauses of 400 to 1,000 ms. `MaxHeapFreeRatio=100` with 8 MiB regions brought the longest pause to 146 ms, during preload, and the sale's lookup p99 at multiplier 3.5 from 301 to 33 ms. Two experiments were confounded by this and decided nothing: lower priority for background and compiler threads, and a 14 to 16 ms slot interval.
- **Latency spikes at the start of the sale looked like node problems**, but the generator's CPU rose in the same seconds while the nodes' fell. Its ZGC heap grew to 26 GB. With a minor collection every second it stays at 2.6 GB.
- **Larger delta merges** (twice the size threshold, 30% of the bound unflushed) raised the peak backlog from 330,000 to 480,000 rows and changed node CPU by less than the noise. Not kept.

## Result of the first pass

Alternating with the baseline on an idle machine, `de57807` passed at multipliers 2.85 and 3.0 (two seeds of three) and failed at 3.15. The baseline failed all three, with write p99 of 790, 1,872 and 1,890 ms. Against its own 2.2 that is 1.36x. Node CPU per million rows fell from 25.1 to 13.7 s.

## Why a request costs so much

A lookup took 1 ms of CPU and a HEAD request 3 ms, although 96% of the Java samples were in optimized code. A pointer chase on the busy host explains it: 113 to 187 ns per load in a 2 MiB array, which should fit in the L3 cache, and 250 to 334 ns in 256 MiB. Other guests own the L3. So a request costs about as much as the cache lines of code and data that are not in its core's 1 MiB L2, and six JVMs that move among twelve cores keep every L2 cold. Three observations agree with that:

- Pinning each node to two of the twelve cores cut node CPU by 12% and 25% in two runs. The workload defines the set as shared, so the benchmark does not do this. A node on its own machine has it anyway.
- The marginal row is cheap. In one run the nodes used 5.7 cores at 120,000 rows/s, 8 at 840,000, and 9.3 at 1,540,000 while they caught up after a stall of the generator: 2 to 3 µs a row on top of a fixed 5 cores for 810 queries, 930 writes and 600 WAL PUTs a second.
- The host's speed changed by 1.4x within ten minutes, for every role alike and with no steal time. Runs in sequence therefore cannot compare two designs.

## Comparing designs inside one run

A temporary patch switched the variant every 2 s by wall-clock time on all nodes, and recorded CPU and the stages of a write per window. Figures are medians over 6 to 9 windows of a shortened sale at multiplier 3.5, on a slow host. "Write" is the mean time of a 12-shard write inside the receiving node. Differences under 5 ms or 0.3 cores are noise.

| Run | Variant | Node cores | Write, ms | Kept |
|---|---|---|---|---|
| A, one blob server | Reference: one forwarded message per peer and slot, sent 2 ms ahead | 9.6 | 61 | |
| A | Forward each write at once | 10.0 | 63 | No |
| A | The same with 5 ms slots | 10.5 | 72 | No |
| A | Send 4 ms ahead | 9.9 | 73 | No |
| A | Resolve keys 2 ms after the PUT starts | 9.5 | 60 | No |
| A | 0.2 ms scheduler slices for the network, log and PUT threads | 9.8 | 66 | No |
| B, one blob server | Reference | 10.0 | 69 | |
| B | Decode ingests on the network thread | 9.5 | 65 | Yes, for small ingests |
| B | The same, polling the network every 1.5 ms | 9.5 | 71 | No |
| B | Decode all ingests of a slot together on one thread | 9.7 | 69 | No |
| B | Compiler, background and transfer threads at nice 10 | 9.8 | 70 | No |
| B | The same, and request threads at nice 4 | 9.9 | 64 | No: lookups run there |
| B | Each node pinned to two cores | 8.8 | 72 | No |
| C, three blob servers | Reference, 10 ms slots | 9.0 | 72 | |
| C | 15 ms slots | 8.7 | 86 | No |
| C | 20 ms slots | 8.0 | 82 | No |
| D, one blob server, ZGC | Reference | 9.5 | 59 | |
| D | Senders announce their next message, and the slot waits for it (`d792796`) | 9.7 | 59 | No |
| D | Forward each write at once | 10.0 | 63 | No |

Run C refuted a guess: half the WAL PUTs left the mean PUT at 44 ms, so the blob servers were limited by bytes and not by requests.

One commit, `d668558`, made several changes that were not timed apart: slots and forwarded messages on a common wall-clock grid, one response message per request batch, one network thread for the listener and the peer channels, fixed flow control windows (gRPC's bandwidth probe added a ping to most messages), one flush per ingest in the client, decoding on the shard's worker, and no thread handoff for gRPC's cleanup or for a commit that has a successor. With a faster scan that landed beside it, node CPU at multiplier 2.5 went from 10.3 to 7.4 cores in consecutive runs.

`PerMethodTrapLimit=0` is gone: it turns off loop predication, which doubled the time of the bit-unpacking loops.

## Collector

One run gave two nodes each to G1, ZGC and generational Shenandoah. Against the same nodes' CPU in a run with G1 alone, ZGC used 8% more than G1 and Shenandoah 9% more. ZGC had no huge pages there, because the kernel did not allow them for shared memory. It is the default all the same: G1 pauses 10 to 35 ms for 0.45% of the time, which is half of a p99 tail and leaves the isolation benchmark inconclusive. The heap went from 40% to 50% of a node's memory limit with it.

## Larger deltas

Flushing only once the backlog is at 45% of its bound, instead of whenever 20% is unflushed, cut merge outputs from 80 to 72 per million rows, write amplification from 1.8 to 1.7, and blob bytes by 5%. The peak backlog stayed at about 550,000 rows, which the cold pool sets in the first seconds of the sale. One run each.

## Result of the second pass

`e257eac` passes multiplier 3.4 on three seeds and fails at 3.78 and 4.2: 1.55x to 1.72x the baseline, against a target of 3x. Node CPU per million rows fell from 13.7 to about 9.7 s.

## What limited the second pass

[write-latency.md](write-latency.md) continues from here, and found a race that had distorted the comparisons above.

Write p99 of the 12-shard tables, and nothing else: at multiplier 4.2 lookups had a p99 of 11 ms. The 3x target is multiplier 6.6, or 1.58M rows/s.

| Resource | Measured | Extrapolated to 6.6 | Available |
|---|---|---|---|
| Node CPU | About 5 cores fixed, and 2 to 3 µs a row | 8 to 10 cores | 12 |
| Blob server CPU | About 1 core in the normal phase, 1.9 at 816,000 rows/s | 2.9 cores | 3 |
| Disk writes | 277 bytes a row on two servers. One WAL copy, one delta and one merge would still be about 200 | 880 MB/s, at least 630 | 880 to 1,100 MB/s with `dd`, shared by the three servers |
| Mean write time | 58 ms and more on a slow host | At most 36 ms, for a p99 of 250 ms with 15 batches a second per writer (M/D/1 estimate) | 20 ms of store latency, 7 ms of waiting for the slot and 6 ms of PUT service on an idle blob service make 33 |

So 3x needs idle latency from a blob service whose cores and disk would be over 80% busy. We do not expect that from this design on this machine, but the gap from 3.4 to about 5 is not explained by any roofline.

All comparisons above ran on a slow host, where CPU was short, and so favoured batching. On the idle machine the nodes have a third of their cores free. Forwarding each write at once, which saves the wait for the common grid and the missed slots, may win there; it was not measured there. The blob service's body and metadata syncs are also still sequential.
