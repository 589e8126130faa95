# The load generator, the checker and the fault benchmark

## Problem

At multiplier 8 the flash sale offers about 2M rows/s and 400M operations. The generator has 8 cores, its own pauses
count as latency, and every answer must be checked, including thousands of aggregates over tables of up to 24M keys
while 100,000 operations are in flight. A search needs about ten runs, so the check must take seconds.

## Decisions

| Question | Chosen | Rejected, and why (none of these was built) |
|---|---|---|
| When to check | Afterwards, from logs | During the run: the aggregates would take the generator's cores |
| Operation log | 4 bytes each, off the heap | Regenerating the stream from its seed: the checker would share the generator's list logic. Arrays on the heap: 1.6 GB that the collector copies |
| What was in flight | Send and acknowledgement times per batch | A vector of 64 writers' positions per query: not atomic, and larger |
| Result rows | Two 64-bit hashes per row | Inverting keys to indexes: `modulus`, `divisor` and UUID keys make that a solver |
| Aggregates | A scan of one state integer per key, with zone maps on key columns | Incremental totals: filters take their operand from the sampled row, and `min` and `max` cannot be decremented |
| Final comparison | Overlapping range scans through the same checker | An order-independent hash of the table: one stream, and no evidence when it differs |
| Partitions | One loopback proxy per server port, which finds the sender through `/proc` | Network namespaces: they need privileges. One proxy per pair: executors get their store addresses from the node |

One thread of the busy 32-core development machine, on a synthetic history at multiplier 8, one run each:

| Tenant | Operations | Generate and encode | Sort keys | Check aggregates |
|---|---|---|---|---|
| `sale_large` | 104M | 553 ns a row | 0.5 s | 958 answers in 61 CPU-s, as 8 parallel tasks |
| `sale_small` | 26M | 331 ns a row | 0.1 s | 272 answers in 8 CPU-s, as 2 parallel tasks |

So 2M rows/s cost about one core before transport, and the six sale tenants about 160 CPU-s to check. The estimate had
been 10 s for a large tenant, six times too low. The scan was left row by row, because it spreads over all cores.

## What the runs found

No run returned a wrong answer. They found these faults:

1. **A blob leader change hung the cluster.** The leader submitted to Ratis from one of Ratis's callbacks.
2. **A graceful restart broke the backlog bound.** In `smoke.json` a node left three seconds after the pool's outage and
   gave its delta files to the other: 15,113 rows against a bound of 10,000. A leaving node now waits until its backlog
   fits. A crash cannot wait, so `bench faults` checks instead that a node above its bound acknowledges nothing.
3. **A retry storm outlived its cause.** In 3 of 10 runs on 4 cores, ingest fell to about 0 rows/s for minutes; one never
   recovered. In the run that was analysed it began with a restart of the whole cluster and lasted 200 s, with the CPUs
   saturated, 2.2 GB resident on a node and 138,000 failed attempts. About 1,600 queries had piled up. The nodes missed
   the client's 1 s probe, which aborted every call; the client sent them again, and each node went on retrying the
   abandoned copies for 30 s. Three changes went in together and were not measured apart: a node stops retrying a
   cancelled call, the backoff of nodes and clients grows with the number of waiting requests, and consecutive failed
   probes double their timeout. Then 9 of 9 runs passed. The first guess, a write that never completes, was wrong for
   these runs.
4. **A write hung after a paused node woke.** The node took 15 s to close its revoked incarnation, and one writer never
   got an answer or an error. The inferred cause is a call that survived gRPC's `shutdownNow`, while the client's probes
   reached the new incarnation. The listener now has its own threads, and ending them closes every socket.
5. **A restarted server lost its port** to another process's ephemeral port. Local ports now avoid that range.
6. **The client failed a statement that had succeeded.** One run in 11 ended on a connection error that the client had
   not retried. `execute` had one such path, a stream that fails between the row count and its end; it now returns the count.
7. **The proxies stalled connections that no partition blocked**, once for 15 s: a scan of `/proc` per connection occupied
   every carrier thread. One scan now serves all connections.
8. **The injector aborted a run** when a drain was refused because the called node did not list the target as running.
   That refusal is now a warning, and the restart follows. A 10 s partition of that node had just ended.

## ClickHouse

The first adapter relied on insertion order instead of a version column. It passed `smoke.json`, but under the flash sale's
load the checker found 74 wrong answers in 41,466, with revived and stale rows. Turning off
`do_not_merge_across_partitions_select_final` was the wrong guess (55 in 34,580). A version column fixed it (0 in 2,745 on
the two large tenants). [clickhouse-ingest.md](clickhouse-ingest.md) has the tuning and the results.

## The generator at multiplier 7

The generator ran on 4 virtual cores against a server that only acknowledges, at 1.67M rows/s with the sale's queries.
Each row is one run.

| Version | Cores busy | Lookup p99 in ms |
|---|---|---|
| Rows set one by one through Arrow's setters, ZGC | 3.0 and 3.4 (two runs) | 3,267 and 3,172 |
| Columns written to the buffers, two characters per multiplication, versions in a second loop; ZGC, 1.5 GB touched | 2.5 | 2,558 |
| and writers on virtual threads (rejected) | 2.7 | 5 |
| Columns; G1, huge pages and less inlining | 2.0 | 3 |

Encoding and key selection fell from 43% of the profile to 30%. The client and gRPC are about 45%. Each p99
of seconds is one stall of 3 to 4 s. Its cause under ZGC was not found; two came shortly after the start of the sale,
when the heap grows, and one while the profiler stopped.

G1 with an initial heap of 1.5 GB and `AlwaysPreTouch` was a mistake: on a real cluster it expanded to 5.8 GB at the
start of the sale and touched the pages inside one pause of 3 s, which looked like server latency. `GCTimeRatio=0` does
not prevent that, because G1 replaces 0 with its default. The heap is now fixed at 6 GiB on machines of 16 CPUs or more,
and the report has the generator's longest pause. The final check was left as it was: it takes 10 to 35 s.

G1's pauses of 5 ms did not hold on `flash-sale-large.json`. A probe in every process at multiplier 12 found 93 pauses of
the generator in one run, with a median of 28 ms. The nodes' slowest lookups took 26 ms, and the report's p99 was 51 ms.
The generator now uses ZGC with a fixed, pre-touched heap of 8 GiB. At multiplier 11.25 its longest pause was 8 ms, lookup
p99 in the sale was 19 ms, and it used the same 2.4 cores. Those are single runs on different machines and commits.

## The search on a real cluster

`bench search workloads/smoke.json --seeds 2` ran eight trials on 8 cores without a fault of its own and ended at 0.95,
limited by backlog growth. Its sale lasts only 15 s, so the figure tests the search and not the system.

## Two cores

`smoke.json` uses 60 to 100 CPU-s in its 30 s plus drain on two virtual cores, depending on the machine, and much of that
is the start of JVMs after its faults. Drain times in seconds against the limit of 20, one virtual machine each:

| WAL slot interval | Drain |
|---|---|
| 7 ms (the default then) | 1.8, 2.5, 3.0, 11.1, 11.5, 18.6 |
| 30 ms | 4.9, 10.8, 15.6, 17.6, over 20 |

The longer interval was expected to save blob CPU. It gained nothing, probably because writers send one batch at a time
and so catch up more slowly, and it was removed. A class data archive halved the CPU of a start (scheduler 2.0 to 0.9 s,
executor 1.3 to 0.6 s), but creating it took 18 s and needs a training run, so it is not used. The benchmark instead
starts no standby scheduler on two cores, and runs the generator without the optimizing compiler.

With those two changes, 11 of 12 machines passed (drain 1.7 to 14.5 s). On the slowest, the leaving node's 20 s ran out
and it handed over its backlog.
