# One columnar query engine

## Problem

At d327972 the shards ran simple filters and aggregations on columns. Every other operator ran row by row, on one thread of
the node that received the query. So predicates and aggregates existed twice, and a query's speed depended on which of the
two it reached. Nothing bounded the memory or CPU of all queries together.

[docs/internals/query-engine.md](../docs/internals/query-engine.md) describes the result. `ScanBenchmark` and `MergeOnReadBenchmark`, which
[read-path.md](read-path.md) cites, were deleted with the old scan code and exist at d327972.

## Decisions

None of the alternatives was built.

| Chosen | Alternative | Reason |
|---|---|---|
| Every owner runs the whole plan, and the nodes agree on each exchange from the actual sizes | The planner fixes stages, and broadcast or partitioning | A wrong estimate cannot broadcast a large input. A lookup is one message each way |
| Slices of 250 µs on a fixed pool, with a yield after each | A thread for each query, with permits or a lower priority | Only a queue of our own can share by tenant weight |
| Threads merge their groups into 64 shared partitions | Each thread keeps its groups until the end | Memory grows with the groups, and not also with the threads |
| A block summary counts the rows that tie for its `min` and `max` | It names one row that holds the extreme | Hiding one of several such rows needs no second read |
| A wide decimal stays in a `long` while its values fit | 128 bits for every precision above 18 | Products of prices have a high precision and small values |
| A query that does not fit fails | Spilling | Left for later |

## Measurements

`bench queries`: 22 TPC-H and 22 dashboard queries, each answer compared with DuckDB's. AMD EPYC virtual machines on shared
hosts. A ratio is our time over DuckDB's on 4 cores. Each row is one run.

| Rows | Storage nodes | Failed | Mean ratio | Worst ratio | Geometric mean |
|---|---|---|---|---|---|
| 6M, first version | 1 × 4 cores | 0 | 1.15 | 14.35 | |
| 6M | 1 × 4 cores | 0 | 0.83 | 2.14 | 88 ms |
| 60M | 1 × 4 cores | 0 | 0.62 | 1.93 | 289 ms |
| 60M | 4 × 4 cores, on separate machines | 0 | 0.50 | 1.92 | 225 ms |

The nodes at 60M had a heap of 10 GiB and `--query-memory-bytes 3500000000`.

Four nodes were only 1.3 times as fast as one. [distributed-joins.md](distributed-joins.md) continues from there.

Fifty concurrent `GROUP BY`s of 42M groups, and twelve half-read sorts, ran on a heap of 3 GiB. In three runs, those that did not
fit failed with a memory error, and no request of another tenant failed.

### Beside eight heavy queries of another tenant

`--interference-seconds 10`. The target is at most twice the idle p99. An early run went from 62 to 73 ms for lookups and from 134 to
150 ms for writes; one with G1, and all roles on the node's 4 CPUs, from 51 to 135 ms for lookups. Those idle figures hid the following, measured at `5601b0c`
(the last row at `19d9c6b`):

| Rows | Heap | Lookup p99, idle → loaded, ms | Write p99, ms |
|---|---|---|---|
| 6M | 3 GiB, the local cluster's default | 5.9 → 12.1, 4.6 → 11.1, 4.3 → 12.4 | 46 → 49, 44 → 46, 43 → 47 |
| 60M | 8 GiB | 3.3 → 10.3 | 41 → 44 |
| 6M, run after those misses | 8 GiB | 4.6 → 6.0, 9.0 → 10.0, 7.2 → 8.0 | 43 → 42, 49 → 53, 47 → 47 |

Lookups miss the target when little heap is free. The heavy queries allocate about 2 GB/s, so ZGC runs two young collections a second, and 65 to 95% of the
slowest lookups fall within one. A profile shows about 11 ms per collection in the entry barriers of compiled methods, on the network and log threads.
Two diagnostic runs at 3 GiB gave 10.6 → 13.1 on a busy host, and 3.5 → 10.6 after `eb0741f`.

Three attempts did not help and were never committed: throttling query threads during a collection (3.9 → 11.1 and 7.1 → 13.5), changing the
priority of the collector's threads (4.2 → 12.9), and extra lookups to warm the code (3.4 → 9.9). Allocating less is untried; percentiles account for 30%, and the rest is spread widely.

### Queries that the engine was not tuned for

Forty-four further queries on the tables of 6M rows were written after the engine, and run once on 4 cores: text functions, casts,
windows, several `DISTINCT`s, `CUBE`, self, range and outer joins, text sorts and a result of 490,000 rows. Regular expressions are not
supported. The other 43 gave DuckDB's answers. The worst time ratios were 2.7 (a window's sum without an order, which still sorts),
2.4 (`split_part`) and 2.1 (decimal division). Nothing was changed for them.

Those ran through Flight SQL. Large results were also timed from another machine: 2M rows of 9 columns took 4.1 to 5.7 s through JDBC, and 5.3 to 8.2 s
as CSV through the CLI, which takes 1.3 s for a trivial query.

## What failed

- **Functions without a kernel.** The first version was 14 times slower than DuckDB for a decimal division, and 7 times for a
  difference of dates. Both now have kernels.
- **Arrays of 2ⁿ elements.** With its header, such an array exceeds a whole number of G1 regions, so the heap held up to twice
  the reservation. One of three runs of the fifty `GROUP BY`s ended in `OutOfMemoryError`. Large arrays now leave room for the header.
- **Join keys as a filter on the preserved side** of an outer join dropped rows.
- **Short queries cost more than before.** The first version could not keep up with a read-heavy mix of 1,560 queries/s on 4 cores,
  which d327972 served. Planning each execution, the wait for the log and the engine's setup each took 10 to 15% of the samples.
