# Writes yield to queries on overloaded CPUs

**Not kept.** It made a passing rate fail. 24ca21f0 has its code. Writes that saturate the CPUs still delay queries.

## Problem

Nothing limited writes before the CPUs did. In `flash-sale-large.json` at multiplier 13, lookups had a p99 of 28 to 40 ms while the nodes used 9 of their 12 cores, and 90 to 120 ms
at 11.3. A copy with half the cores, on a slower machine (Intel Xeon at 2.8 GHz), was saturated throughout: it took about 750,000 rows/s with a lookup p99 of 300 to 500 ms, and refused nothing.

## Options

| Option | Outcome |
|---|---|
| Less credit from a busy owner | Not built. Each waiting record becomes a demand in every fetch response, which costs more CPU |
| A smaller window at the leader | Not built. A limit on bytes in flight ties the rate to the store's latency, and each record would take a second round trip |
| Ingest on threads with a lower priority | Not built. [Threads of their own](sale-latency.md#not-kept) gained at most 10%, and a lookup waits for the publication of rows too |
| Control by the lookups' own latency | Not built. A cold cache or a slow link would throttle writes for nothing |
| **A rate limit on the receiving node, controlled by the delay of an empty task** | Built, and removed. It needs no message |

## The target delay

One run of the half-size copy at multiplier 20 changed the target every 15 s. The log's leader had the highest delay, and since clients rotate over the nodes, its limit held back all writers.

| Target, ms | Rows/s | Node cores of 6 | Median of the seconds' lookup p99, ms |
|---|---|---|---|
| None reached (the delay was 5 to 9) | 560,000 to 660,000 | 5.8 | 455 to 815 |
| 2 | 420,000 to 530,000 | 4.8 | 61 to 96 |
| 1 | 420,000 to 450,000 | 4.3 | 37 to 43 |
| 0.5 | 220,000 to 290,000, near the lowest limit | 3.0 | 11 to 27 |

With a client that spreads its ingests over several connections, a target of 0.9 ms gave a p99 of 26 ms at 4.1 cores.

## At full size

Each run had a fresh machine with 32 AMD EPYC cores and under 7 s of steal time. It used the tables of `flash-sale-large.json` without its events, at multiplier 13, then 26, and then at the normal rate.
No write was refused, and no answer was wrong. The generator keeps its overdue batches, so the nodes stay throttled after the load has fallen.

| | 80421e15 | 80a53a31 |
|---|---|---|
| Target; start of the limit | 1.2 ms; 3 s above 2.4 ms | 1.5 ms; 1 to 3 s, by the sum of the excess |
| Seconds at multiplier 26 | 75 | 90 |
| Rows/s accepted in them, against 1,560,000 at multiplier 13 | 1,478,000 | 1,429,000 |
| Seconds of slow lookups at the start | 5 | 3 |
| Lookup and range scan p99 over those seconds, ms; the limits are 50 and 100 | **131, 207** | **157, 308** |
| The same while the overdue batches are written | 33, 50 | 58, 97 |
| Write p99 of the quiet tenants in the overload; afterwards | 279; 1,048, with a stall of the disk | 189; 127 |
| Seconds until the overdue batches were written | About 80 | About 90 |

The second run also had 8 s at multiplier 26. From 10 s after them, the write p99 was 65 ms.

24ca21f0 has the first run's target and about the second's start. The target is close to the leader's delay at multiplier 13, so a limit that starts by mistake leaves a queue that
drains slowly. That is why it does not start sooner. It did not start in the first two runs of the unchanged workload at 13.

**It then started in [two of three further runs](sale-at-13.md), and both failed.** On a quiet host it held the nodes at 1,475,000 rows/s for the rest of the sale, with a write p99 of 30 s; what started it was not recorded.
While the host took 3.7 cores, it held them at 660,000 with half of their cores idle, presumably because steal time delays the probe at any write rate.

## Wrong guesses

- A limit that starts by mistake would be rare. A controller must leave room above the highest passing rate, and stop when a lower limit does not lower the delay. This one does neither.
- The first version had one token bucket with fair queueing. One write of a million rows then delayed every tenant for seconds.

- A target of 1.5 ms seemed to leave room below the limit of 50 ms. Bursts of merges raise the p99 to twice that of the median second.

## Open

**Queries miss their limits in the first 3 s of an overload,** which is more than 1% of any that lasts under several minutes.

While it does not limit, the probe still wakes about 900 threads a second on a busy node, or about 2% of its CPU at 300,000 rows/s.

A node limits only its own clients. If clients are pinned to nodes and only the leader is overloaded, the others' writes continue. A flag in the leader's responses would close that.
