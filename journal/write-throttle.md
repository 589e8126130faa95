# Writes yield to queries on overloaded CPUs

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
| **A rate limit on the receiving node, controlled by the delay of an empty task** | Chosen. It needs no message |

## The target delay

One run of the half-size copy at multiplier 20 changed the target every 15 s. The log's leader had the highest delay, and since clients rotate over the nodes, its limit held back all writers.

| Target, ms | Rows/s | Node cores of 6 | Median of the seconds' lookup p99, ms |
|---|---|---|---|
| None reached (the delay was 5 to 9) | 560,000 to 660,000 | 5.8 | 455 to 815 |
| 2 | 420,000 to 530,000 | 4.8 | 61 to 96 |
| 1 | 420,000 to 450,000 | 4.3 | 37 to 43 |
| 0.5 | 220,000 to 290,000, near the lowest limit | 3.0 | 11 to 27 |

With a client that spreads its ingests over several connections, a target of 0.9 ms gave a p99 of 26 ms at 4.1 cores. The target is 1.2 ms. That is close to the delay at the highest passing rate, so the limit starts only after 3 s at twice the target: otherwise a short burst would leave a queue that drains slowly.

## Wrong guesses

- The first version had one token bucket with fair queueing. One write of a million rows then delayed every tenant for seconds.

## Open

A node limits only its own clients. If clients are pinned to nodes and only the leader is overloaded, the others' writes continue. A flag in the leader's responses would close that.
