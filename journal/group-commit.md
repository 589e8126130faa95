# Group commit

## Problem

In the flash sale each writer waits for its acknowledgement, so throughput is bounded by write latency, and that by one
PUT of at least 20 ms. A node receives up to 5,000 batches a second of about 40 rows, on 2 cores, and three blob cores serve
six nodes. Few PUTs add latency; many take the CPU of both.

## Method

`WritePathBenchmark` in the `shard` module's tests offers 5,000 batches a second of 40 two-column rows to seven shards of
one host, on real threads. The store is in memory with a simulated 20 ms delay, so the CPU figures leave out the S3 client
and include the load generator and the engine. It ran on 2 cores of a virtual machine.

## Slot interval

A new slot starts at most once per interval, with up to 12 in flight. One run each, except three for 7 ms.

| Interval | PUTs/s | p50 | p99 | CPU per batch |
|---|---|---|---|---|
| 0 (limited by the 12 in flight) | 584 | 23.3 ms | 37.0 ms | 125 µs |
| 2 ms | 463 | 21.7 ms | 33.2 ms | 117 µs |
| 4 ms | 241 | 22.8 ms | 28.7 ms | 83 µs |
| 7 ms | 139 | 24.6-24.8 ms | 29.1-35.3 ms | 88-104 µs |
| 10 ms | 97 | 26.7 ms | 40.1 ms | 86 µs |
| 15 ms | 65 | 30.7 ms | 51.0 ms | 80 µs |

An interval of 0 is slower than 2 ms: all 12 slots leave in a burst, and later batches wait for one to return. 7 ms costs 3 ms
more than the best and needs 30% of its PUTs, so it was the first default. Runs on real processes then moved the default to
10 ms ([node-throughput.md](node-throughput.md)) and back to 7 ([write-latency.md](write-latency.md)).

## Waking the event loop once per slot

At first every write was its own event loop task. A write cannot be logged before the next slot anyway, so writes now wait
in a queue that the loop drains then. Three alternating runs:

| | CPU per batch | Of that, on the event loop | p50 |
|---|---|---|---|
| A task per write | 119, 114, 123 µs | 26.0, 24.6, 28.8 µs | 24.5-25.0 ms |
| A task per slot | 93, 88, 104 µs | 11.1, 10.7, 12.3 µs | 24.6-24.8 ms |

The first attempt to measure this showed nothing: with the default heap settings, collection pauses moved p99 between 45 and
220 ms and hid the difference. The runs above use a pre-touched heap of 6 GiB.

## Not kept: spacing slots by the append latency

Commit fc4fff3 sets the interval to a third of the moving average of the append latency, between 7 and 40 ms. The guess was
that a saturated blob service would recover with fewer, larger PUTs. We ran a third of the flash sale on real processes, on
8-core virtual machines, with all three blob servers on one core, at 92,000 rows/s:

| | PUTs in the run | Write p50 | Write p99 | Blob core |
|---|---|---|---|---|
| Fixed 7 ms | 22,518; 27,639 | 159; 97 ms | 890; 781 ms | 98% busy |
| Adaptive | 11,352; 13,494 | 158; 121 ms | 961; 669 ms | 97-98% busy |

The PUTs halved, and neither the latency nor the blob servers' CPU moved. Two runs each on a starved core cannot show that it
is useless, but it showed no gain, so the simpler rule stays. `--wal-slot-interval-millis` trades latency for requests where
they are billed. Three more adaptive runs ended without a report; the one log that we saw showed a port collision while the
cluster started.

## Not measured separately

- A shard's batches in one slot are concatenated, prepared and published as one.
- A flush copies the logged bytes into the delta file without encoding them again. Deltas therefore have no key bounds, and
  the tombstone rule treats them as covering every key.
