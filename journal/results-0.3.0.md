# Results up to release 0.3.0

These were the figures at that release, with the worse runs. Misses are in bold. All machines are AMD EPYC virtual machines on shared hosts,
whose speed varies by tens of percent. The store is the included blob service with 20 ms of added latency unless a row says otherwise;
nothing ran on Amazon S3. [benchmarks.md](../docs/benchmarks.md) has the methods.

Figures are of release 0.2.0 or earlier unless their section names 0.3.0.

## Release 0.3.0 against 0.2.0

`bin/mergepool bench run FILE --rate-multiplier 8 --seed 2704`, on a copy of `flash-sale-large.json` with a twentieth of the rows, phases of 15, 5, 35 and 5 s, and no
events. `63109b80` and `279887fa`, which has nearly all fixes of 0.3.0, ran alternately on 32 cores, three times each. All runs passed at 962,000 rows/s.

| Commit | p99 of writes, ms | Of lookups | Of range scans | Node CPU-s per million rows | Dollars a node-month in the sale |
|---|---|---|---|---|---|
| `63109b80` | 72.4, 66.9, 63.3 | 12.4, 12.1, 11.9 | 20.8, 18.2, 17.9 | 7.6, 7.1, 7.3 | 1,436, 1,438, 1,444 |
| `279887fa` | 83.8, 77.5, 85.1 | 13.0, 11.4, 13.9 | 20.1, 18.2, 22.5 | 8.1, 8.1, 8.6 | 2,903, 2,912, 2,878 |

Each log object is now stored twice, and the reserve for takeovers doubles the number of merges: write amplification rises from 1.3 to 1.7.
The other prices on this page were measured without either.

The sale uses bulk ingest. A one-row SQL statement with a request id needs two more GETs and three more PUTs, and took 167 ms instead of 48, as the mean of
100 statements of `mergepool sql` at `34081e13` on a busy machine.

`bin/mergepool bench queries --scale 1` ran in the same way, on 4 of the cores. Every answer was right.

| Commit | Geometric mean, ms | Ratio to DuckDB |
|---|---|---|
| `63109b80` | 29.2, 29.2, 30.3 | 0.69, 0.69, 0.67 |
| `5cb22e40` | 33.0, 30.1, 32.6 | 0.69, 0.70, 0.70 |

## Flash sale on large nodes

`bin/mergepool bench run workloads/flash-sale-large.json --rate-multiplier 8 --seed S --stop-early`, commit `ab93ccb4`. On 32 cores, with default flags, three new seeds in a row passed.
No run in this or the next section had a wrong answer. A p99 is that of the worst tenant group and phase, and [the journal](flash-sale-runs.md) lists every run.

| Seed | Rows/s | p99 of write / lookup / range scan, ms | CPU-s per million rows: node / executor / blob / scheduler | Write amplification | Bucket peak / live data | Dollars a node-month: normal / sale |
|---|---|---|---|---|---|---|
| 2704 | 959,060 | 85 / 16 / 25 | 7.2 / 1.8 / 1.0 / 0.14 | 2.8 | 1.35 | 573 / 1,652 |
| 2705 | 957,138 | 89 / 13 / 21 | 7.0 / 1.7 / 0.9 / 0.14 | 2.7 | 1.36 | 565 / 1,677 |
| 2706 | 962,254 | 88 / 13 / 22 | 7.0 / 1.7 / 1.0 / 0.13 | 2.8 | 1.34 | 554 / 1,658 |

The nodes used half of their cores, and the highest rate was not searched. Multiplier 9.3 (1.11M rows/s) passed once at `c1ac0d3`.
The series before this one, on another machine, failed three times: 11.25 held the sale and exceeded the write limit after it,
and 9 failed twice while the host took 2 to 13 cores. Multiplier 8 failed once at `19f05bf`, with a write p99 of 260 ms.

## Flash sale in memory

`flash-sale.json` at multiplier 5.2 (1.25M rows/s), alternately on one machine, with the sale cut to 45 s and no events.

| Commit | Seeds passed | Write p99, ms | Lookup p99, ms | Node CPU-s per million rows | Blob CPU-s per million rows | Bucket peak / live data |
|---|---|---|---|---|---|---|
| `d327972` | 3 of 3 | 212, 191, 214 | 18, 16, 18 | 9.8 to 10.5 | 2.4 to 2.7 | 2.1 to 2.3 |
| `7840d866` | 2 of 3 | 168, 164, 496 | 26, 27, 118 | 10.4 to 11.0 | 2.1 to 2.3 | 1.8 to 2.0 |

**The target of 2.0M rows/s is missed** ([roofline](thread-scheduling.md)), and lookups are slower than at `d327972`. **Both full-length runs at 5.2 failed:** at `19f05bf` with a write p99 of 290 ms,
and at `7840d86`, on another 32-core machine, with refused writes from 130 s on and a write p99 of 6.9 s. `d327972` failed there too, with the same seed:
it refused writes from 65 s on, and its write p99 was 14.5 s.

## One tenant on a large group

```sh
bin/mergepool bench run workloads/flash-sale-wide.json --secrets-file secrets.json --node ADDRESSES
```

Commit `873ba1f`. Each node and each of seven blob servers had its own 4-core AMD EPYC virtual machine; the generator and the
pool had 8 cores each. The store added 20 ms. The workload was scaled as its description says. Each row is one run, and no answer was wrong.

| Nodes | Multiplier | Rows/s | Write p50 / p99, ms (limit 250) | Lookup p99 (50) | Range scan p99 (100) | Passed |
|---|---|---|---|---|---|---|
| 4 | 1 | 78,000 | 47 / 103 | 23 | 32 | Yes |
| 4 | 4 | 318,000 | 64 / **502** | 37 | 52 | No |
| 48 | 1 | 960,000 | 77 / 245 | **53** | **131** | No |
| 48 | 1, another seed | 963,000 | 89 / **315** | 34 | 71 | No |
| 100 | 0.5 | 1,007,000 | 91 / **288** | 40 | **175** | No |

**48 nodes take the load but miss the latency limits**, and their write p99 is 2.4 to 3.1 times that of 4, against a target of 1.5.
With 2-core nodes (`19f05bf`) it was 795 ms, and 14.5 s with only three blob servers. Traffic passed through software tunnels that use the
machines' cores, and the host took up to a fifth of a machine's CPU time. [The journal](large-groups.md) has the profile.

## Cost of requests

```sh
bin/mergepool bench run workloads/request-cost.json --store-latency 30,90
```

Dollars a node-month at S3 list prices, for all roles, in a group of 8 on one 8-core virtual machine. One run each at `8fc399d`.

| Table | 2,000 rows/s a node in batches of 100 (target 80) | Idle (target 20) | Write p50 / p99, ms |
|---|---|---|---|
| 8 shards | 72.9 | 18.5 | 64 / 156 |
| 32 shards | 79.8 | 19.3 | 65 / 156 |

The requests were counted on the blob service, not on Amazon S3. More shards or rows cost more: the normal phase of `flash-sale.json`, with
5,800 rows/s a node in 40 tables, costs $189 with `--store-latency 70,200`.

## A slow store

One run each on 32 cores, with shortened phases. The p99 is that of the worst tenant group; the limit is 250 ms.

| `flash-sale.json` with | Commit | Write p50, ms | Write p99, ms |
|---|---|---|---|
| `--store-latency 30,90 --rate-multiplier 2.5` | `c864c92` | 55 to 66 | 242 |
| `--store-latency 70,200`, normal phase | `873ba1f` | 84 to 88 | 235 |

The margins are thin. `request-cost.json` has a smaller budget of PUTs, and with 70,200 its write p99 was 254 ms (`1b9eac0`, 8 cores).

## Faults under load

`flash-sale.json` at multiplier 3.8 (916,000 rows/s) on 32 cores, commit `0f67d1d`, one run with one fault of 8 s each. No write was refused and no answer was wrong.

| Fault | Longest write, s (target 1.5) | Longest read, s (target 4) | After the return: p99 of writes / lookups / range scans, ms |
|---|---|---|---|
| Stream leader paused | **1.56** | **4.33** | 101 / 21 / **201** |
| Stream leader killed | 1.06 | **5.86** | 115 / 27 / **113** |
| Another node killed | 1.09 | 3.58 | 107 / 21 / **167** |
| Blob leader paused | 0.61 | 0.54 | 142 / 16 / **329** |
| Blob leader killed | 0.27 | Under 0.25 | **515** for writes |
| Blob follower paused | 0.30 | Under 0.25 | 123 / 13 / 21 |

That build's node lease was 0.2 s shorter than today's, so reads can now wait that much longer. [The journal](node-failover.md) has the parts of a stall.

## A node with 300M UUID rows

`bench run workloads/full-size-node.json --node ADDRESS --aggregate-check-interval 200`. The node had its own 4-core virtual machine with 8 GiB usable, 18 GB of
files and a network of about 100 MB/s. It took 40,000 rows, 200 lookups and 40 range scans a second.

**The latencies over 30 minutes are not known, and no answer at this size was checked.** In both 30-minute runs (commit `2cd65ad`) the generator ran out of memory in its
final check and wrote no report. The p99 values are from single runs of 120 s just after the load, unless a row says otherwise.

| Cache | Whole-table aggregates a second | p99 of write, lookup, range scan, aggregate in 120 s, ms | In 30 minutes |
|---|---|---|---|
| All the data, until it grew past 19.9 GB | 5 | 111, 15, 76, 364 | Kept up with the writes and the queries, on about 2.2 cores |
| All the data, on a restarted node after a 30-minute run | 5 | 64, 14, 28, 656, after 30 s of warm-up in which the write p99 was 988 ms and aggregates were refused | Not run |
| A quarter of the data | 0 | 102, 51, 95 | Ended with the backlog drained. **Queries fell 2% behind** near the end, when the indexes (5.2 GB) exceeded the cache (4.9 GB) |
| A quarter of the data | 5 | Write 11,000. **No aggregate finished** | Not run |

After the first 30-minute run the node was killed under load, once. A new node with an empty cache served all 16 shards after 8.3 s (9.5 s in an earlier trial). It had
caught up with the overdue writes after about 40 s and the lookups after about 60 s. The write rate dipped briefly between 150 and 190 s, and **range scans and aggregates
lagged for over three minutes** ([journal](block-cache.md#takeovers)).

## Merges

```sh
python peers/compare_with_peers.py CASE_DIRECTORY --rounds 3 --repetitions 1 --chdb-library libchdb.so
```

Each ratio is the median of three rounds, with the index, on an 8-core virtual machine that ran four cases at once. Every output was verified.

| Case | Seed 601, `6fc9ac0` | Seed 603, `4d09006` | Worst round | Million rows per CPU-second, seed 603 |
|---|---|---|---|---|
| `deltas` | 3.48 | 3.64 | 2.67 | 3.88 |
| `runs` | 4.67 | 4.94 | 3.64 | 6.3 |
| `base` | 4.73 | 4.80 | 2.91 | 5.99 |
| `string-key` | 3.74 | 3.47 | 2.96 | 3.15 |
| `order-lines` | 3.99 | 3.00 | 2.32 | 3.39 |
| `inventory` | 6.32 | 3.16 | 2.83 | 5.8 |
| `narrow` | 7.74 | 9.54 | 6.75 | 43.2 |
| `wide` | 4.93 | 5.77 | 3.89 | 1.32 |
| `long-string` | 6.43 | 5.45 | 4.12 | 0.95 |

Every median is at least 3 times the peers' speed. **Only `narrow` and `long-string` reach 5 times in both runs.**

At ten times the rows (`generate_merge_input.py --rows`, commit `1fc901c`, three alternating pairs, outputs verified), the median time per row
is 1.13 times for `deltas` (pairs: 1.15, 1.14, 0.89) and 1.00 times for `runs` (0.90, 1.00, 1.23).

## What offloading buys

One node with 50M rows of `flash-sale-large.json`'s tables on 4 CPUs of an 8-core virtual machine, at commit `1fc901c`. `taskset` moved the executors
between other CPUs and the node's every 60 s, three times each. All 207,449 answers were right. Cells are the range of the three windows.

| Rows/s | Merges run on | Node, cores | Merges, cores | Write p99, ms | Lookup p99, ms | Range scan p99, ms |
|---|---|---|---|---|---|---|
| 40,000 | The pool | 0.65 to 0.70 | 0.04 to 0.07 | 41 to 52 | 5.8 to 7.1 | 7.2 to 9.0 |
| 40,000 | The node | 0.58 to 0.68 | 0.04 to 0.06 | 44 to 45 | 5.6 to 6.0 | 7.8 to 8.7 |
| 315,000 | The pool | 1.93 to 1.98 | 0.35 to 0.54 | 67 to 74 | 15 to 16 | 21 to 22 |
| 315,000 | The node | 1.85 to 1.92 | 0.30 to 0.40 | 70 to 74 | 21 to 25 | 25 to 30 |

**At the design rate offloading buys nothing measurable.** At eight times that rate it takes a sixth of the CPU time off the node, and a quarter to a third off
the queries' p99. The node had idle CPUs throughout, and merges on its CPUs still went through the store ([journal](offloading.md)).

Pool-related work on a node (downloads, installs, checkpoints and jobs) is **34% and 37% of the merges' CPU time in two runs, against a target of 10%**, or 6.5% of the
node's own. That is the same node at 238,000 rows/s, profiled just before `66f4b9b`. Downloading only the indexes gave 49%, and direct I/O 45% ([journal](pool-work-on-nodes.md)).

## Stored bytes and write amplification

Each row is one `bench run` on an 8-core virtual machine with every answer right, unless it says otherwise.

| Case | Commit | Result |
|---|---|---|
| One shard of 6 GB, 246M uniform updates and deletes, backlog bound 1.25M rows | `1fc901c` | Write amplification 4.2 over three merges of the whole shard. The bucket peaked at 1.59 times the live data. At 200,000 rows/s into this one shard, the lookup p99 (50.5 ms) and the aggregate p99 (1.6 s) exceeded their limits |
| The same shard, backlog bound 250,000 rows, 120,000 rows/s | `1fc901c` | Write amplification 4.1 over two merges of the whole shard. The bucket peaked at 1.63 times the live data. 302,948 answers checked |
| Key (meter, date), 1,095 partitions, 41M rows, 4 shards | `6fc9ac0` | 62 files for 561 MB. With the key (date, meter) and 4M rows, 34 files for 62 MB |
| Deleting the largest 1% of 1M rows, with SQL | `2cd65ad` | From 772 MB to 25.7 MB within 68 s, the size after a full merge |
| `flash-sale.json` | `19f05bf`, `6fc9ac0` | The bucket peaked at 1.78 times the live data at multiplier 1 (unpinned, and missing the latency limits), and on 32 cores at 1.87 at multiplier 5.2. **It reached 2.07 when nodes were killed, and 2.67 at multiplier 5.7, when the pool fell behind** |
| `flash-sale-large.json` at multiplier 8, on 32 cores | `19f05bf` | 1.37 times; write amplification 2.8 |

The log keeps up to about 300 MB for each stream, so a small table's ratio is mostly log.

Four key shapes that were not tuned for (two UUIDs, four columns, meter and date, a 204-byte common prefix) take 6.9 to 13.2 node CPU-seconds per million rows at 150,000 rows/s, against 8.6 for
a UUID. The long prefix failed the lookup limit in two runs, and passes since `c5f96a5` ([journal](key-index.md#key-shapes-that-were-not-tuned-for)).

## Two hours of the sale's mix

`bench run workloads/flash-sale-endurance.json`, with `tools/sample_resources.py` beside it. One run on an 8-core virtual machine, at `19f05bf` plus one change, **which
is older than the final code**. It wrote 41,108 rows/s while the tables grew from 100M to 127M rows. Each of two nodes owned 3.5 to 5.5 GiB of files against a memory limit
of 2.5 GiB, and a file in memory held the machine's available memory near 3.5 GiB.

All 2,813,755 answers were right. Write amplification was 3.3, and the bucket peaked at 1.35 times the live data. **The run failed the range scan limit of 100 ms**, with a
p99 of 122 ms for the orders and 164 ms for the stock.

Resident memory, manifests, the log and write p99 level off. **The file count and query p99 were not shown to.** The files rose with the data, and numbered 948 at the end. In the last
40 minutes the caches had filled the disk, which probably explains the higher p99, threads and open files. [The journal](endurance.md#two-hours-of-the-sales-mix) has the samples.

## Queries

`bin/mergepool bench queries [--scale 10]` runs 22 TPC-H and 22 dashboard queries, and compares each answer with DuckDB's. No query failed
and no answer differed. A ratio is our time over DuckDB's on 4 cores. The machines were AMD EPYC virtual machines on shared hosts.

| Rows | Storage nodes | Commit | Runs | Mean ratio | Worst query's ratio | Geometric mean |
|---|---|---|---|---|---|---|
| 6M | 1 × 4 cores | `5601b0c` | 6 | 0.70 to 0.75 | 2.0 to 2.4 | 38 to 44 ms |
| 60M | 1 × 4 cores, 8 GiB heap | `5601b0c` | 1 | 0.68 | 3.2 | 260 ms |
| 60M | The same, sharing its cores with all other roles, after one warm-up round | `5601b0c` | 1 | 0.78 | 4.1 | 349 ms |
| 60M | 1 machine of 4 cores and 16 GiB, default options | `cce21cc` | 1 | 0.61 | 2.4 | 271 ms |
| 60M | 4 such machines | `cce21cc` | 1 | 0.36 | 1.8 | 162 ms |

In the last two rows DuckDB ran on another machine. **Four nodes are 1.7 times as fast as one; the target is 3.** Three runs that alternated the two groups query by query gave 1.9 to 2.3.
`lineitem` and `partsupp` use `DISTRIBUTED BY`. The network had a round trip of 1.4 to 2.9 ms and carried 200 MB/s
([journal](distributed-joins.md)).

### Against ClickHouse, under updates

`bench queries --chdb-library libchdb.so --rounds 3 --warm-up-rounds 2` at `5601b0c`. Both systems use the same 4 cores in turn, while their tables take
about 40,000 changes/s. ClickHouse 26.7 is embedded (chDB 3.4.0) and reads with `FINAL`.

| Rows | Mergepool, ms | ClickHouse, ms | Speedup | Least for one query |
|---|---|---|---|---|
| 6M, three runs | 45, 47, 45 | 367, 375, 385 | 8.1, 7.9, 8.5 | 1.25 |
| 60M, one run of 2 rounds after 1 warm-up round | 423 | 2,466 | 5.8 | 1.08 |

Times are geometric means. ClickHouse has its default query settings. The answers of both systems were checked after the last batch of changes, not during the timing.

### Beside eight heavy queries of another tenant

`bench queries --interference-seconds 10` on 4 cores, at `5601b0c` (the last row at `19d9c6b`, with `--scale 1.01`). The target is at most twice the idle p99.

| Rows | Heap | Lookup p99, idle → loaded, ms | Write p99, ms |
|---|---|---|---|
| 6M | 3 GiB, the local cluster's default | 5.9 → 12.1, 4.6 → 11.1, 4.3 → 12.4 | 46 → 49, 44 → 46, 43 → 47 |
| 60M | 8 GiB | 3.3 → 10.3 | 41 → 44 |
| 6M, run after those misses | 8 GiB | 4.6 → 6.0, 9.0 → 10.0, 7.2 → 8.0 | 43 → 42, 49 → 53, 47 → 47 |

**Writes meet the target. Lookups miss it, at 2.0 to 3.1 times,** unless much of the heap is free, because the heavy queries cause frequent garbage collections.

### A read-heavy mix

`bin/mergepool bench run` on a copy of `flash-sale.json` with half of the tenants, a third of their rows, no sale, and four times the
queries for 45 s: 1,560 queries/s and 17,500 rows/s on two nodes that share 4 cores of a busy AMD EPYC virtual machine. The versions
ran alternately. Every run kept up, within the workload's limits and without a wrong answer.

| Version | Node cores used | Lookup p99, ms | Range scan p99, ms | Aggregate p99, ms | Write p99, ms |
|---|---|---|---|---|---|
| d327972 | 2.50, 2.24, 2.40 | 21, 17, 17 | 29, 25, 24 | 31, 24, 23 | 59, 56, 57 |
| 47c5c6b | 3.00, 3.34, 2.72 | 24, 38, 25 | 33, 50, 33 | 58, 141, 72 | 79, 94, 81 |

Short queries take about a quarter more CPU than before; each now also asks the log's leader for the latest writes.
[The journal](thread-scheduling.md) has each scheduling change's gain, and the roofline of `flash-sale.json`.

## Isolation

`bench isolation --pairs 1 --first-pair N`, then `--combine`, at `fc4a5c6`: ten pairs, each on its own virtual machine with 8 AMD EPYC cores. This was the
first evaluation of this code, after [four pilot runs](unrepeated-aggregations.md).

| Class | Baseline p99, ms | Pool killed | Unresponsive | Saturated | Continuous installs | Control: second baseline |
|---|---|---|---|---|---|---|
| Write | 64 | 1.00 (1.01) | 1.00 (1.01) | 1.01 (1.02) | 1.01 (1.01) | 1.00 (1.01) |
| Lookup | 6.4 | 1.01 (1.04) | 1.04 (1.08) | 1.01 (1.04) | 1.00 (1.05) | 1.00 (1.05) |
| Range scan | 7.2 | 1.03 (1.07) | 1.06 (1.08) | 1.02 (1.04) | **1.05 (1.1003)** | 0.99 (1.03) |
| Aggregate | 7.7 | **1.09 (1.13)** | 1.04 (1.099) | 1.03 (1.07) | **1.07 (1.13)** | 1.02 (1.06) |
| Group-by | 7.6 | **1.05 (1.11)** | **1.06 (1.12)** | 1.05 (1.07) | **1.06 (1.11)** | 1.00 (1.03) |
| Unrepeated aggregate | 12.9 | **1.15 (1.23)** | **1.11 (1.23)** | **1.05 (1.11)** | **1.11 (1.19)** | **1.03 (1.17)** |
| Unrepeated group-by | 22.4 | **1.15 (1.23)** | **1.16 (1.36)** | **1.02 (1.102)** | **1.13 (1.25)** | **1.01 (1.16)** |

Cells are the ratio of the treatment's p99 to the baseline's, with the upper limit of its 95% interval. A cell passes if that limit is at most 1.10; bold cells
are inconclusive. The baseline's p99 is that of "pool killed".

**The benchmark did not pass.** Of 28 comparisons, 14 passed, 14 were inconclusive and none failed. The second baseline, which must pass, was
inconclusive for the unrepeated classes. The control with a 20% slowdown failed in all seven classes, as it must. None of 1.97M checked answers was wrong.

The method calls for ten more pairs after an undecided result. They were started, and stopped before any had finished: six ratios were already above 1.10, so a pass
was unlikely, and the time and machine budget were nearly spent.

Write latency includes 20 ms of simulated blob latency per request. `eb0741f` changed the scheduling of threads afterwards, and was not evaluated.

**0.3.0 misses the bound too.** In three runs of `bench isolation --pairs 1 --samples 2000 --conditions pool_killed` at `e4918eff`, the ratio of the unrepeated aggregate was
1.06, 1.10 and 1.56. Runs of 0.2.0 in between gave 1.48, 1.05 and 1.46.

## SQL correctness

At ab93ccb4, on a local cluster on a shared 32-core machine. One run each.

| Check | Result |
|---|---|
| `mvn -pl cli -am test -Dquick -Dtest=DuckDbComparisonTest -Dsql.seedCount=6 -Dsurefire.failIfNoSpecifiedTests=false`: generated statements against DuckDB, also on large tables in memory, in files and merged | 18 of 18 tests pass |
| SQLite's sqllogictest select1 to select5 on three nodes, with a key column added where a table has none and without `CREATE INDEX` | 8,884 of 8,884 queries; the slowest took 0.33 s (0.58 s in an earlier run) |
| 5,866 generated expressions on which PostgreSQL 18.6 and DuckDB agree, at a relative tolerance of 10^-9 | 4 differ, none is refused |
| 1,215 queries on the extreme values of every type, against PostgreSQL | None differs |

The four differences are tiny decimal quotients, in release 0.2.0. An inexact quotient with fewer than 9 significant digits is now an
error, and the comparison was not repeated. Only the first check is in the repository.

## Faults

### Promise check of 0.3.0

`python tools/promise-check/local_run.py DIRECTORY`, with all processes on one 32-core machine that other work loaded. The commits precede the last fixes.

| Commit | Run | Load average | Result |
|---|---|---|---|
| `63109b80` (0.2.0) | No fault | 75 | **194 wrong results** |
| `9e0014d8` | 16 nodes, all 14 faults | About 70 | Passed |
| `9e0014d8` | At the backlog bound, all 14 faults | Not recorded | Passed |
| `525b5ef0` | 4 nodes at the backlog bound, all 14 faults | Up to 153 | No wrong result. **3 gaps of queries above their limits** |
| `ebab6300` | 16 nodes, all 14 faults | Up to 126 | No wrong result. **4 gaps of up to 3.5 s without a fault** |
| `878fa8a7` | 16 nodes, all 14 faults | About 150 to 210 | No wrong result. **16 gaps above their limits, and 2 timeouts of `/health`** |
| `34081e13` | 4 nodes at the backlog bound, all 14 faults | 63 to 155 | No wrong result. **5 gaps above their limits, one of 9.6 s during the takeovers after the cluster outage** |

Each row is one run. [The journal](promise-check-runs.md) has the failed runs of earlier commits.

### Promise check on separate machines

[The promise checker](../docs/guarantees.md) ran for 16 minutes against one group of 16 storage nodes, 3 blob servers, 2 schedulers and
2 executors, each on its own AMD EPYC virtual machine of 2 cores (schedulers: 1), without TLS. Nodes had
`--max-backlog-rows 30000`, and half of them a cache of 64 MiB. An 8-core client ran seven `load` tenants, every `statements`
scenario and a `monitor`. One tenant's merges were paused for 50 s of every minute, so that its statements ran at the backlog
bound. The cluster started at d327972 and was upgraded under load, with its storage nodes killed. Then 34 fault steps followed.

| Run | Heaps | Checked answers | Statement checks | Wrong or lost | Other violations |
|---|---|---|---|---|---|
| **ab93ccb, final** | Fixed and pre-touched, as [deployment](../docs/deployment.md#running-a-role) prescribes | 642,178 | 33,918 | 0 | A partitioned blob leader stalled writes for 2.9 and 3.1 s and queries for 4.0 s (limit 2 s). While two killed nodes rejoined, 2 s after the end of their recorded fault, writes stalled for 4.7 s and queries for 5.3 s |
| 1fc901c | 4 GB, pre-touched on half of the nodes | 678,315 | 32,610 | 0 | Without a fault, queries stalled three times, for 4.2 to 6.1 s, and writes once, for 2.1 s (limit 2 s). One query was refused on a cold cache |
| 19f05bf | Default of 2 GB | 623,528 | Not summed | 0 | Without a fault, queries stalled three times, for 2.7 to 8.0 s. Queries stalled for 15.3 s in the split (limit 15 s), and writes for 2.0 and 2.1 s on a blob server's fault. Three repeats from before the upgrade were refused at the bound. A wrong file mode disabled the merge probe for half of the run |

**All three runs failed on those violations.** The final one had 94,039 acknowledged writes of the loads, 20,092 delayed repeats,
14,410 refusals, about 10,900 installs and 87 rejected merge results. `table verify` passed on each load's table. Its longest gaps:

| Fault | Limit, s | Writes, s | Queries, s |
|---|---|---|---|
| Storage node: power loss, SIGKILL, SIGTERM, empty or old disk, disk at 20 IOPS | 15 | 2.9 | 4.0 |
| Storage node: paused; full or one-way partition; clock steps from -1 hour to +40 days | 15 | 3.6 | 9.5 |
| Log leader paused or killed | 15 | 2.9 | 5.3 |
| Group split in halves, or one way | 15 | 4.7 | 12.1 |
| Blob server, scheduler and executor: full partition | 2 | **3.1** | **4.0** |
| The same roles: power loss, SIGKILL, pause, one-way partition, clock step; an empty or old blob disk | 2 | 1.2 | 1.9 |
| Store latency of 50 to 500 ms; 30% and 80% throttled; all disks at 300 IOPS | 15 | 3.3 | 0.6 |
| Pool down for 50 s, with two nodes killed at the bound | 15 | 2.9 | 2.8 |
| Outside the recorded faults: the rejoin above | 2 | **4.7** | **5.3** |
| Power loss of all servers; empty disks on all nodes | The outage and 60 | 20.5 | 28.5 |

On d327972, 150 s of the statement scenarios on a local cluster without a fault gave 25 wrong results and 171 unexpected errors.

Caveat: each fault occurred once in a run, and store latency and throttling came from a proxy in front of each blob server.

### `bench faults`

`bin/mergepool bench faults --duration-seconds 240`, on a virtual machine with 8 cores.

| Commit | Seed | Faults | Checked answers | Wrong | Verdict |
|---|---|---|---|---|---|
| ab93ccb | 2018758920 | 78 | 14,153 | 0 | Passed |
| ab93ccb | 2028785465 | 95 | 14,253 | 0 | Passed |
| ab93ccb | 805187389 | 85 | 14,347 | 0 | Passed |
| c5f96a5 | 2018758920 | 78 | 14,153 | 0 | **Failed**: just after a restart, nodes reported 97,279 of 124,083 backlog rows. Shards that were still replaying counted as owned, which b1825a2 changed |

Caveat: a seed fixes the order of the faults but not their timing, so the pass on the failed seed does not by itself prove the fix.

### Simulation

`simulation/run --first-seed 1000000 --seed-count 102000`, as six ranges on virtual machines with 8 cores, and
`simulation/check-safety-rules`. These figures are simulated.

| Product commit | Seeds | Failed | Rule removals detected |
|---|---|---|---|
| 52f25e2 | 102,000 | 0 | 78 of 78, the last at seed 1,851 |
| 74e7caa | The same | 3: the simulated client did not expect a correct `NOT_FOUND` for a dropped table | 78 of 78 |

The passing run had 2.8 million process, network and operator faults, 271,000 recorded statements, 1.0 million installs and
14.8 million checked answers. Caveat: it does not run threads, gRPC, the catalog, staged parts or aborted statement records.

In 0.3.0, all 97 removals for the random simulation were detected at `6a7fd3aa`, and all 34 scripted ones at `2cdbacd0`.

## One tenant's extremes

`bin/mergepool bench extremes --seed S --duration-seconds 1800`, with default flags (3 GiB of heap), on 8 cores of a busy 32-core machine. Each row is one run.
[The journal](tenant-concurrency.md#runs-before-55f248f5) has the runs of earlier commits.

| Commit, seed | Result | Neighbor's longest request outside takeovers | Reserved / measured: median; samples within 20% |
|---|---|---|---|
| `d3c30345`, 41 | Passed | 2.8 s | 0.96; 72% |
| `d3c30345`, 109 | Passed | 6.8 s | 0.94; 69% |
| `836b0eb1` (four more scenarios), 41 | **One request of the neighbor failed.** Other work shared the 8 cores, at a load average of up to 300 | 10.3 s | 0.96; 68% |
| `299e765a`, 41 | Passed | 14.9 s | 0.96; 64% |

The neighbor is served, but not quickly: the other tenant saturates the machine. Rows of 58 MiB still fill the heap with garbage
and stall a node for up to a second. [The journal](tenant-concurrency.md) has the causes.

## Pool

The merge work in these runs is synthetic. [pool.md](../docs/benchmarks.md#bench-fairness) describes the commands.

`bench fairness --trials 60 --concurrent-trials 60` at `7840d86`, on 12 cores, passed 60 of 60 trials with 500 executors and a burst of 10,000 jobs.
A new tenant reached its share within 5.7 s, and 0.4% of the slot time was discarded.

| `bench region` | Scale 1: `7840d86`, 12 cores | Scale 10: `89a9916`, 12 machines of 4 cores |
|---|---|---|
| Nodes, executors, jobs a second | 3,000, 500, 805 | 30,000, 5,000, 7,978 |
| Dispatch p50, p99 (target 50 ms) | 2.7, 7.4 ms | 10, **85 ms** |
| Time without a dispatch at failover (target 10 s) | 0.6 s | 3.7 s |
| Running attempts discarded | 0 | 0 |
| Worst tenant's samples at share (target 95%) | 99.4% | **88.9%** |
| Worst tenant's service (target 90%) | 99.2% | 93.8% |

Each column is one run. At scale 10 the largest tenant misses the 95% of samples mostly without any failure: a simulated scheduler that never
fails and dispatches in 10 ms reaches it in a quarter of the trials ([journal](scheduler-scale.md)).

In [the Kubernetes check](../docs/kubernetes.md#the-check) at `7840d86`, on 20 cores, a sale grew the pool from 2 to 20 executors in 13 s, and it shrank without a
lost attempt. All 7,088 answers were right. **On an overloaded machine it took 39 s** (target 30). Pods were processes of a stand-in kubelet.
