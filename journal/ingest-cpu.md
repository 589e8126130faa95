# A node's CPU for each ingested row

**Problem.** The flash sale's target of 1.92M rows/s on 12 node cores needs about 3.5 µs of CPU a row. Profiles showed no part above a quarter.

**Result.** The changes below save 7% of a node's CPU in a scaled sale: 5.29, 5.80 and 5.39 µs a row became 4.93, 5.44 and 4.90, in alternating runs. That misses the target. The full sale was not timed for them.

## Method

`bench run` on four CPUs gave no usable profile: its JVMs saturated them at 130,000 rows/s, and in a run of up to 120 s the servers use only C1. Instead, three nodes shared one JVM, and so one compiler. A second JVM ran a blob server, a scheduler and an executor, and a third wrote the three tables of `flash-sale-large.json` through the Java client: 240,000 rows/s in batches of 200 to 1,000, without queries or preloaded rows. The store's latency was 120 ms, to keep slots large at an eighth of the target rate. Figures are the CPU time of all node threads but the compilers, over 12 s after 35 s of load, on four CPUs of a busy AMD EPYC virtual machine. Equal builds differed by up to 10%. Timers and wake-ups weigh more than at the target rate, and key searches less.

## Changes

The first three rows come from one thread with 600-row batches, for `carts` / a table like `order_lines`, in three alternating runs. So does the last. The others are single runs or shares of a profile, mostly at 200,000 rows/s, except for the leader loop, which is from the runs above.

| Change | Before | After |
|---|---|---|
| The sender encodes keys once, for the shard and the conflict fingerprint. It used to decode its own batches again | 269-295 / 266-280 ns a row | 208-216 / 245-265 |
| Columns with equal NULL flags, as tombstones cause, share one pass | 208-216 / 245-265 ns a row | 166-189 / 191-255 |
| Publication: the next three rows together | 565-652 / 633-676 ns a row | 455-474 / 486-532 |
| Runs are radix sorted by their leading bits | 3.5% of CPU | 1.6% |
| One pass over the hash index instead of two | 5.0% | 4.5% |
| Decoding keeps dictionaries, so the memtable hashes an entry and not each row | 3.1% | 2.8% |
| Ingest streams, with 600-row batches | 6.49 µs a row | 6.27, which is within the noise |
| Ingest streams and the first row, with 3,200 10-row batches a second | 605 µs a request | 537 |
| A Flight message is read into an array of its size | 1.1% | 0.6% |
| Peer responses are serialized on the network thread | Leader loop 0.21-0.25 µs a row | 0.19-0.21 |
| Column names are resolved through a map | 2.3-2.8 ms a request of 500 columns | 0.08-0.14 |

## Ingest streams

| Option | Verdict |
|---|---|
| One stream for each concurrent request, as a `DoPut` that commits each batch | Chosen. Cancellation, errors, memory reservations and flow control stay those of a call, and any Flight client can use it |
| One stream for all requests of a connection | Not built. It would also coalesce responses, but needs its own cancellation, error encoding and flow control |

The Java client opens a stream only for a table that it wrote within 500 ms on that connection, so rare writers pay nothing. It ends each after 2 s, because a stopping node waits for open calls. A response header announces the feature, because nodes of 0.3.0 refuse the option.

We expected more. Headers and call setup were only a tenth of a request's cost. System calls and wake-ups are a quarter, and the rest is spread over dozens of methods below 1% each.

## Not kept

- **A memtable that keeps the logged bytes.** A prototype decoded only the key columns and kept the encoded batches; it could not answer queries. In one saturated run at 330,000 rows/s, the workers went from 0.95 to 0.74 µs a row, while the node's total stayed at 5.7 within the noise. So at most 5% is available, and not the 0.45 µs that a prototype without tombstones or sorting had suggested. Decoding and appending columns are a third of a publication; the hash index's cache misses and the sort remain. A real version would give part of that back: a first aggregation would decode the newest rows, chunks would not share dictionaries, and queries would enlarge a memtable after its admission.
- **Generational Shenandoah**, on the guess that ZGC suffers from its 4 KiB pages here: 5.34 µs a row against 4.90 to 5.44, and a write p99 of 253 ms against 167 to 190. One run.

## Two checks

- **The leader loop.** At the target's 3,200 requests a second, with 10 rows each, its thread used 0.12 cores, and its tasks on other threads 0.10. Copying rows into slots adds 0.04 µs a row. That extrapolates to about half a core at 1.92M rows/s; it was not run at that rate.
- **Tables with a version column**, at 200,000 rows/s. With versions that rise only for each key, so that most rows search the files, a row took 7.01 and 7.50 µs against 5.16 and 5.54 without the column: 74% of the rate for the same CPU. With versions that rise across the table it took 6.27.

## What remains

| Part | µs a row | Next step |
|---|---|---|
| Network threads | 1.8 | Per-request work, and the encoder's dictionaries (0.08). The content hash (0.09) is stored, so it cannot change |
| Publication | 0.9 | The hash index's cache misses (0.25) |
| Key searches and installs | 0.8, and 0.6 with the key index of base file version 3 | |
| Log PUTs, leader and shard loops | 0.9 | Mostly per slot or tick, so they shrink at a higher rate |
| Collector | 0.2 | A row allocated about 2 KB before these changes |

The floor is about 0.7 µs. The stalls that put single runs' write p99 near 300 ms were not found: on four shared CPUs, waits for a CPU hide them.
