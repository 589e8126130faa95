# Read path

Problem: query latency must not depend on the backlog, and the work that achieves this runs on the write path of a node
that takes about 300,000 rows/s on two cores, in batches of 20-100 rows per shard.

Figures are from shared 8-core AMD EPYC virtual machines unless stated. Their speed varied by up to 1.8x between runs.

## Merge-on-read against bitmaps

`MergeOnReadBenchmark` (engine test sources): one shard of 1M rows with two BIGINT columns, a bound of 50,000 rows, deltas
of 250 uniform updates, 2,000 samples a point, one run, in process. Merge-on-read gets sorted, decoded deltas in memory
and a heap merge. It reads the base file through the same scanner, but has to copy out keys and values.

![p99 against backlog](merge-on-read.svg)

| p99 in µs, bitmaps / merge-on-read | 0% | 25% | 50% | 75% | 100% |
|---|---|---|---|---|---|
| Lookup | 98 / 76 | 22 / 23 | 25 / 40 | 24 / 43 | 17 / 59 |
| Range of 200 rows | 22 / 17 | 60 / 50 | 35 / 45 | 78 / 48 | 35 / 73 |
| Sum of 400,000 rows | 1,012 / 973 | 1,515 / 4,509 | 1,639 / 5,560 | 1,563 / 5,868 | 2,056 / 7,721 |

The 0% column runs the same code twice, so it shows the noise; the short queries are mostly noise. Merge-on-read makes the
sum 8x slower at the bound. Bitmaps are not free either: on this narrowest of tables the sum doubled.

## Snapshots: a change log instead of copied bitmaps

Copy-on-write bitmap pages would copy one page per updated row, since a 40-row batch hits 40 different pages. A version
number per row would take 32 times the memory. Neither was built. Bits only go from 1 to 0, so one mutable bitmap and a
log of the cleared bits are enough: publishing appends 8 bytes a row, and a reader that started a millisecond ago has
nothing to undo. The install reads the same log for the rows that were hidden while it was being prepared.

## What made aggregates depend on the backlog

A table of 400,000 rows with 45,000 skewed updates, against the same table without them; three runs on a busy 32-core
machine, in process.

| Time with backlog / without | Selective filter | Filter and GROUP BY | GROUP BY |
|---|---|---|---|
| Ascending selection; filters before visibility | 1.06-1.07 | 1.24-1.29 | 1.24-1.30 |
| Hidden rows swapped out of an unordered selection; dictionaries shared between chunks | 1.12-1.13 | 1.08-1.10 | 1.12-1.13 |

The table holds 11% more physical rows, and hidden rows are still decoded, so the second row is near the floor of this
design. The backlog of a *table* matters, not that of the node.

## Allocation, pauses and overload

- Decoding a dictionary page allocated 48 KiB, about 600 MB/s in the isolation benchmark. G1 then marked continuously and
  paused for about 1.5% of the time, which is all of a p99. Scans now reuse their buffers.
- In a flash sale at 2x, Zstandard took 6.5% of node CPU, because each lookup and each run of a range scan decompressed a
  whole text page. Decoded string pages were then cached, which turned out to cause the pauses described below.
- The backlog is on the heap in primitive arrays. Off-heap chunks would need reference counts on every read; not built.
- The benchmark's first warm-up sent 880 queries a second to a cold node. It grew to 5,000 threads and ran out of heap.
  Scans are now limited to 64 at a time, and the warm-up rises in steps.

## Making scans independent of the backlog

The first evaluation failed with a worst upper limit of 1.41. Four changes followed. Each row below is one pair, one window
per condition, so only the medians are reliable. They are treatment / baseline under `pool_killed`, in ms.

| Version | Aggregate | Group-by | Range scan | Lookup |
|---|---|---|---|---|
| Packed pages | 3.62 / 3.20 | 7.92 / 6.87 | 3.48 / 3.24 | 2.68 / 2.62 |
| And block summaries | 2.73 / 2.68 | 2.95 / 2.90 | 2.92 / 2.87 | 2.25 / 2.34 |
| And no cache of text pages (with cheaper page reads in `format`) | 2.43 / 2.34 | 2.57 / 2.51 | 2.31 / 2.26 | 1.81 / 1.86 |

### Packed pages

The plan was to make a scan so fast that the backlog's share would vanish beside a request's fixed cost. The estimate was
2.7 ns a row for a group-by, from counting instructions. It measured 6-13 ns. The kernels take 0.3-0.5 ns a row each in the
processor's cache, but a node's scans rotate over tenants, and one core of these machines reads about 4 GB/s. That is 2 ns a
row for three columns, before any work. Filters gained 2-3x and group-bys next to nothing, and the ratio stayed at 1.13-1.15.

- `-XX:PerMethodTrapLimit=0`, which had been added to avoid deoptimization, also turns off loop predication. A gather loop
  took 0.96 ns a value with it and 0.47 without. It is removed.
- A sum without a per-row overflow check takes 0.41 ns a row instead of 0.95. A bound on the magnitudes decides which loop runs.
- Direct tables in front of the hash tables of integer groups and of pairs: 15 to 4 ms for a two-column group-by, together
  with the removed JVM option, on a busy machine.
- Reading each cache line of a page before the gather, to have more misses in flight, changed nothing beyond the noise. Not kept.
- Not built: the Vector API and bit-sliced pages. Neither would read fewer bytes for a group-by.

`ScanBenchmark composite '.*'` (engine test sources): a shard of 600,000 rows, without / with a backlog of 45,000. Median µs;
old and new ran side by side three times, and the cells give the first and the slowest run.

| Query | Before | First run of a query | Repeated |
|---|---|---|---|
| Filtered sum of one partition | 1,035 / 1,308; 1,043 / 1,342 | 555 / 675; 877 / 1,055 | 31 / 37; 51 / 60 |
| `MIN` under two selective filters | 1,932 / 2,155; 2,084 / 2,350 | 805 / 947; 1,135 / 1,291 | 42 / 50; 63 / 71 |
| Group by a string, three functions | 4,114 / 4,412; 6,949 / 7,363 | 3,171 / 3,558; 5,397 / 6,031 | 65 / 77; 157 / 186 |
| Sum of a `DOUBLE` with 30% NULL | 3,772 / 3,974; 3,999 / 4,214 | 5,328 / 5,644 (the others 3,060 and 4,241) | 33 / 39; 76 / 89 |
| Range of 200 rows | 85 / 286; 103 / 344 | 110 / 206; 203 / 341 | The same |
| Lookup | 41 / 42; 47 / 48 | 79 / 76; 130 / 126 | The same |

No writes run between the repeats, so that column is a lower bound. Lookups and short ranges of a compacted shard got
slower: this table has two compressed columns, whose pages used to be cached (see below). In one further run, on a slower
machine, a two-column group-by of 1,500 groups went from 25 to 10 ms. With string keys the shapes cost about the same, except that a
first sum over a key range took 956 / 1,811, because it compares the key of every in-memory row. A sum of wide decimals is
still decoded on every scan, at 25-35 ns a row.

### Block summaries

| Option | Problem |
|---|---|
| Cache a page's partial result until one of its bits changes | A batch of 36 rows hits up to 36 of a table's 50-150 pages |
| Subtract hidden rows, and recompute when a hidden value reaches the weakest group's extreme | One small group makes that happen all the time |
| Compare hidden values with each group's extreme | Needs a join of groups, and ties in a column of few values always recompute |
| **Record one witness row per group and function** | None of these. It also replaces the extra counts that would show whether a group or a sum still has rows |

Only the last was built. Because a summary keeps its own bitmap, it serves older snapshots as well as newer ones, the write
path knows nothing of it, and appended rows are just bits that were set. At first a summary was only corrected, never
updated, so each query visited every page that had changed since. Folding the changes in once five pages differ removes
that; its gain was within the noise of a pair.

One bug gave a wrong sum . A summary named a chunk by its first sequence, but an install can drop the
last chunk, and later rows then create another at the same sequence. Hidden rows were subtracted with the new chunk's values.
Chunks now have an id. The model tests had missed it, and it has a test of its own.

This is a cache, and the benchmark repeats its queries, as dashboards do. An aggregation that never repeats still has the
first row's ratio.

### The collector was the p99

With equal medians, one pair's p99 ratio still ranged from 0.61 to 1.26, also between two baselines.

| Version | G1 pauses in 40 s | Lookup p99, ms |
|---|---|---|
| With the cache of text pages | 16-22, of 8-42 ms | 8.2-15.6 |
| Without it | 7-14, of 4-51 ms | 6.0-6.9 |
| The same with `G1NewSizePercent=35` and a fixed marking threshold | 3-4, of 14-278 ms | 6.6-6.9 |
| ZGC, on another machine | None above 4 ms | 3.9-6.1 |

The cache of text pages took in 16 MB/s of 230 KB pages that were rarely read again, and G1 copied each of them. Pauses
then covered 1% of the time, so the p99 fell on either side of a cliff. Lookups now decode only their rows, and nodes use ZGC.

Even with ZGC, the log ratio of one window of 2,200 samples has a standard deviation of about 0.1, so the baseline control
was unlikely to pass even with 20 pairs. After those inconclusive runs, and before the final
one, the benchmark went from 2,000 to 6,000 samples, and its warm-up began to request merges on both nodes. Rates, windows,
conditions and limits stayed. Fewer installs a second would have been closer to a region's rate and easier to pass, and were
not chosen.

### Installs

Under `continuous_installs` the treatment used 14% more CPU (0.54 against 0.47 cores): a fifth of that in queries, a fifth in
the JIT compiler, an eighth in the collector, and the rest in store requests and manifests. The group-by's p99 ratio averaged
1.09 over six runs, because 0.6% of group-bys were the first to read a rewritten partition and took 12 ms, just beside the
p99. Installs now pack the pages that were packed in their inputs, and the warm-up requests merges. With both, one pair had
ratios of 1.00-1.07, and the group-by's p99.7 fell from about 12 to 8 ms. They were not timed separately.

### Range scans across nodes

Each of six owners returned 200 rows for a limit of 200. Keys are hashed to shards, so an owner's share is binomial, and 56
rows are enough in all but about one of 10,000 cases. Fetching more rows later would need the owner to hold its snapshot, so
the whole scan is repeated instead. The gain was not measured by itself.

### The evaluation

Pairs 0-9 at `e257eac` were the deciding evaluation, and passed. [docs/internals/latency.md](../docs/internals/latency.md) has all twenty. The
margin is small: five upper limits round to 1.09, and the aim of 1.05 is missed.

| Condition | Write | Lookup | Range scan | Aggregate | Group-by |
|---|---|---|---|---|---|
| `control_baseline` | 37.8 / 37.6, 1.01 (1.019) | 5.2 / 5.2, 1.00 (1.045) | 5.8 / 5.8, 1.00 (1.032) | 5.8 / 5.7, 1.02 (1.044) | 6.4 / 6.3, 1.01 (1.027) |
| `control_slowdown` | 47.8 / 38.7, 1.24 (1.252) | 6.8 / 5.6, 1.20 (1.278) | 7.4 / 6.1, 1.22 (1.263) | 7.4 / 6.1, 1.21 (1.245) | 8.0 / 6.7, 1.20 (1.236) |
| `pool_killed` | 39.1 / 39.2, 1.00 (1.006) | 6.2 / 6.1, 1.02 (1.047) | 6.8 / 6.5, 1.04 (1.090) | 6.8 / 6.6, 1.04 (1.065) | 7.4 / 7.0, 1.05 (1.087) |
| `pool_unresponsive` | 38.7 / 38.5, 1.01 (1.013) | 5.5 / 5.6, 0.99 (1.027) | 6.2 / 6.1, 1.01 (1.043) | 6.2 / 6.1, 1.02 (1.053) | 7.0 / 6.7, 1.05 (1.094) |
| `pool_saturated` | 41.2 / 40.1, 1.03 (1.038) | 7.1 / 6.9, 1.02 (1.036) | 8.0 / 7.8, 1.02 (1.046) | 7.8 / 7.7, 1.01 (1.045) | 8.4 / 8.0, 1.04 (1.075) |
| `continuous_installs` | 38.4 / 38.0, 1.01 (1.020) | 6.0 / 5.8, 1.03 (1.079) | 6.5 / 6.2, 1.04 (1.088) | 6.5 / 6.3, 1.03 (1.090) | 7.2 / 6.9, 1.04 (1.079) |

What remains is about 0.12 ms on a range scan: half is one cache miss per in-memory row and column, and a quarter the binary
searches of the sorted runs. Regrouping in-memory rows by key would remove both, and would let a first aggregation over a
key range skip chunks. The next section builds it.

## The bound of 20M rows

At 20M rows of backlog and 60M of data, query p99 was 2-3x that of a compacted node, and one run overloaded the node.

### Measuring with 400M rows

Twenty times the bound is 20 GB a copy of the flash sale's tables, and a pair holds four copies: two buckets and two caches.

| Option | Problem |
|---|---|
| One machine for each arm | Machines differ by up to 2x, far more than the 10% to resolve |
| Blob servers on other machines | The two caches alone exceed the disk, and the files exceed memory four times |
| **Drop the columns that no query filters or aggregates** | 9 bytes a row, so everything fits. Lookups and range scans decode less, so the full tables are measured too, with 60M rows |

The generator kept 8 bytes for each key and arm, or 7.5 GB; it now stores only the keys that were written. Filling the backlog
takes five minutes, and the benchmark did that before every window of 45 s. The band allows writes of 9% of the bound between
resets, which is one window at 1M rows and 900 s at 20M, so a reset now serves as many windows as fit. The first tenth of
that period is not sampled, as before: 4.5 s at 1M rows and 90 s at 20M. This favors neither arm, but it leaves out the
minute in which every summary is missing, which the first runs at 20M consisted of.

### Causes

From profiles under ZGC, of the released code and, for the summaries, of the code with clustered runs:

| Suspect | Finding |
|---|---|
| Chunks in arrival order | Confirmed. With 60M rows the treatment spent 2.6x the baseline's CPU in aggregations, and 38% of that reading blocks in full. Each key range has summaries of its own for every chunk. A range scan took 0.7 ms more |
| Checks of summaries | Confirmed with 400M rows, in both arms. A query copied and compared 1 MB of bitmaps, and a node allocated over 200 MB/s |
| Summaries overflow their cache | Confirmed with 400M rows. A summary held 8 KiB of bitmap, so one query with 40 filter values on 64M rows needed 340 MB of a cache of 256 MiB, and blocks were read again all the time |
| Long scans delay lookups | Only in overload. Lookups waited for the same 64 permits as aggregations |
| The collector marks the backlog | A wrong guess. A major collection takes 0.7-0.9 s with 60M rows and 1.5-1.9 s with 400M, in either arm: it follows the 4M objects of file indexes and cached pages |

The overload did not recur with 60M rows, but did with 400M: the treatment had 1,142 threads and had not finished its first condition when the run was stopped. Once
aggregations needed more than its two CPUs, 64 ran at once and could read the same blocks side by side, the collector ran
without a break, and every other query waited behind them until the node refused requests.

### Changes

One pair each, on different machines, so differences under 0.1 are noise. Cells are treatment / baseline p99 in ms under
`pool_killed`, and their ratio. The first row is one cold window; the others follow 90 s of settling.

| Version | Rows | Lookup | Range scan | Aggregate | Group-by |
|---|---|---|---|---|---|
| Released | 60M | 12.0 / 6.7, 1.80 | 18.8 / 8.8, 2.13 | 15.2 / 8.7, 1.74 | 22.1 / 9.0, 2.45 |
| Clustered runs (a busy host) | 60M | 15.5 / 15.8, 0.98 | 19.4 / 17.0, 1.14 | 18.4 / 16.6, 1.11 | 19.5 / 16.4, 1.19 |
| And the hidden row log, and search by key columns | 60M | 7.5 / 7.2, 1.04 | 9.3 / 8.4, 1.11 | 7.7 / 6.9, 1.13 | 8.1 / 7.1, 1.14 |
| Released | 400M | Overloaded | | | |
| Clustered runs | 400M | 13.4 / 11.3, 1.18 | 14.0 / 13.2, 1.06 | 67 / 59, 1.14 | 88 / 63, 1.40 |
| And the hidden row log | 400M | 6.4 / 6.1, 1.04 | 6.8 / 6.6, 1.04 | 10.5 / 9.0, 1.16 | 10.7 / 9.5, 1.13 |
| The same with `-XX:-ZProactive -XX:MaxTenuringThreshold=1`; not kept | 400M | 8.0 / 7.5, 1.07 | 9.2 / 8.1, 1.14 | 12.3 / 10.8, 1.14 | 13.9 / 11.7, 1.18 |

**Clustered runs.** A row keeps its sequence as its location, and its key and visibility bit stay in its chunk, so the hash
index, the change log and installs are unchanged. Only the values move, and the writer clears a second bit. Only the
last of these options was built.

| Who copies the rows | Problem |
|---|---|
| The writer, a whole run at once | Would stall a shard for up to a second |
| The writer, a page for every few writes | Shards fill in step, so all would hold a second copy at once, and keep it when backpressure stops the writes |
| A query, on first use | That query is the p99 |
| **One background thread, for rows older than 10 s** | Publication takes a lock. Rows of a sale are merged before they are that old |

Binary search through the chunks' keys cost about 0.1 ms a query, at three cache misses a step. A run now encodes keys from its
own packed columns, 16 probes a step, which needs no memory; a copy of the keys would have broken the byte bound's estimate.

**The hidden row log** replaces each summary's bitmap with a sequence number. The node's CPU at 400M rows fell from about
1.0 to 0.5 cores, and a repeated aggregation in `ScanBenchmark` became 3 to 10 times faster. A summary of a whole shard would be
cheaper still, but every install would invalidate it, and the merged tenants would then be the p99. Not built. Logging
sequences and translating them to clustered rows in each query was half of the remaining difference between the arms, so the
writer logs the clustered location.

**Not timed by themselves:**

- A large block is cut at a multiple of 8,192 rows near a key bound. A rare bound had read half of each clustered run.
- Equal aggregations wait for each other's blocks, and aggregations have their own, bounded queue.
- The writer unlinks the change log when it has no reader. Young collections during the fill took about a second, mostly
  marking, even with a tenuring threshold of 1. The likely cause was a dead, promoted entry that kept all later ones alive.

Seven rules of the new code were removed one at a time. Tests caught six; the seventh, the start row in the id of a block of
chunks, got a test.

### The evaluation at both bounds

At `0b6740e`; [the last section](#isolation-results-as-published-at-d327972) has the tables. Fifty machines ran one pair each, at the same time,
and nothing was repeated.

| Run | Worst upper limit at 10 pairs | At 20 |
|---|---|---|
| Bound of 20M rows, 400M narrow rows | 1.074 | 1.058 |
| Bound of 20M rows, 60M full rows | 1.118 | Not run |
| Bound of 1M rows | 1.116 | 1.104 |

**The standard run at 1M rows passed before these changes and is now inconclusive** in one comparison: group-bys under
`pool_killed` have a ratio of 1.07, against 1.05 before, while under the other three conditions they fell from 1.04-1.05 to
1.00-1.03. The cause is not isolated. Two suspects, neither tested:

- A node redials a dead scheduler 1.3 times a second, which took 1-2% of a CPU in the profiles. But the lookups' ratio is 1.01.
- `pool_killed` is a pair's first condition with a backlog in half of the pairs, and the warm-up merges too often for any row
  to be clustered, so that code is compiled in a window. The ratio is 1.09 in those pairs and 1.06 in the others.

The warm-up then got one window with a backlog (`2e9b50f`), and the whole benchmark ran once more on 20 new pairs, with the
product unchanged. It passed: 1.095 at ten pairs and 1.076 at twenty, where that ratio was 1.05. The two runs' intervals overlap
widely, so this does not confirm the second suspect. A reviewer accepted the change for one evaluation only.

`ScanBenchmark`, old and new side by side, three runs: time with a backlog / without, for a shard of 600,000 rows.

| Query | Backlog | Before | After |
|---|---|---|---|
| First sum of a range of integer keys | 30,000 | 1.13-1.15 | 1.05-1.07 |
| | 200,000 | 1.65-1.70 | 1.11-1.12 |
| First sum of a range of string keys | 30,000 | 1.51-1.61 | 1.07-1.12 |
| | 200,000 | 5.2-5.7 | 1.12 |
| First group-by of the whole shard | 30,000 | 1.09-1.13 | 1.09-1.11 |
| | 200,000 | 1.30-1.36 | 1.16-1.18 |
| Range of 200 rows, integer keys | 30,000 | 1.66-1.73 | 1.31-1.34 |
| | 200,000 | 2.7-3.1 | 1.44-1.50 |

A first aggregation still reads the hidden rows of base files, so it is not independent of the backlog. Only a merge removes them.

`WritePathBenchmark composite 40 4`, old and new alternately on the same cores, took 1,053, 1,098 and 913 ns a row before, and 1,062,
1,095 and 930 after. Side by side on different cores, seven earlier rounds had the new code between 5% faster and 22% slower.
The benchmark clusters nothing. In `pool-outage.json`, the heap after a collection at the bound fell from 2.7 GiB (under G1) to 1.3.

## Earlier isolation runs

These precede the two sections above. The first evaluation, ten pairs with G1 and 2,000 samples, had p99 ratios of 1.06-1.09 for
writes, 1.04-1.28 for lookups, 1.05-1.17 for range scans and 1.14-1.26 for aggregations, at p99s of 14-43 ms for queries. Its
baseline control was inconclusive. Three other runs:

- Before the change to unordered selections, with G1 (9 pairs; a tenth failed to start, probably because its two clusters
  chose the same port; answers unchecked): the medians of aggregates were 12-16% above the baseline and those of group-bys
  14-19%. Afterwards they were 11-15% and 7-12%. The p99 ratios did not move beyond their noise.
- The same code with ZGC (10 pairs; answers unchecked, because checking every aggregate had not ended after three
  minutes): p99 ratios of 0.99-1.07 for writes, 1.05-1.11 for lookups and 1.07-1.29 for the scans.
- The code of the first evaluation with `-XX:+UseZGC -Xms2300m -XX:+AlwaysPreTouch`, on ten other machines, below. Every p99 is lower than
  with G1 and the controls are tighter, which exposes the cost of the scans more. Its effect on ingest was not measured.

| Condition | Write | Lookup | Range scan | Aggregate | Group-by |
|---|---|---|---|---|---|
| `control_baseline` | 44.3 / 44.5, 1.00 (1.01) | 9.2 / 8.7, 1.06 (1.12) | 10.1 / 10.1, 1.00 (1.06) | 11.7 / 11.9, 0.99 (1.04) | 22.1 / 20.8, 1.06 (1.11) |
| `control_slowdown` | 54.6 / 44.9, 1.22 (1.26) | 10.7 / 9.0, 1.18 (1.29) | 11.8 / 9.6, 1.22 (1.34) | 14.2 / 11.8, 1.20 (1.29) | 26.5 / 21.3, 1.25 (1.38) |
| `pool_killed` | 46.4 / 45.5, 1.02 (1.06) | 10.4 / 9.3, 1.11 (1.22) | 11.9 / 10.2, 1.16 (1.25) | 14.7 / 12.0, 1.22 (1.37) | 27.9 / 21.6, 1.29 (1.38) |
| `pool_unresponsive` | 47.7 / 45.2, 1.05 (1.10) | 10.5 / 9.2, 1.15 (1.22) | 12.0 / 10.1, 1.19 (1.26) | 15.5 / 12.1, 1.28 (1.38) | 27.3 / 21.6, 1.26 (1.41) |
| `pool_saturated` | 49.7 / 44.5, 1.12 (1.15) | 10.6 / 9.4, 1.12 (1.19) | 11.6 / 10.4, 1.11 (1.18) | 14.3 / 12.2, 1.18 (1.27) | 25.6 / 20.7, 1.24 (1.35) |
| `continuous_installs` | 50.0 / 48.7, 1.03 (1.20) | 11.2 / 11.2, 1.00 (1.41) | 12.7 / 12.0, 1.06 (1.46) | 15.7 / 17.1, 0.92 (2.00) | 29.4 / 27.4, 1.07 (1.99) |

## Isolation results, as published at d327972

**Near the bound, the p99 of writes is 0-6% higher than on a compacted node, and that of queries at most 7% higher.** The goal
is an upper confidence limit of 1.10 on that ratio:

| Bound | Data | Pairs | Worst upper limit | Verdict |
|---|---|---|---|---|
| 1M rows | 20M rows | 20 | 1.076 | Passes, at the second attempt. The first, with a shorter warm-up, was inconclusive at 1.104 |
| 20M rows | 400M narrow rows | 20 | 1.058 | Every class passes under all four conditions |
| 20M rows | 60M rows | 10 | 1.118 | 4 of 20 comparisons are inconclusive |

These runs send aggregations that repeat.


Each pair had a shared virtual machine (8 AMD EPYC cores, 32 GiB), the default collector and 20 ms of blob latency. Each cell is
treatment p99 / baseline p99 in ms, then their ratio, with its upper confidence limit in parentheses. No pair was discarded,
and no checked answer was wrong.

#### A bound of 1M rows

**The benchmark passes at ten pairs, with a worst upper limit of 1.095.** The table has all twenty, which ran at the same time.

This is the second evaluation of the same product code, so the confidence is less than the nominal 95%. The first had no warm-up
window with a backlog, and was inconclusive for group-bys under `pool_killed`: 1.116 at ten pairs and 1.104 at twenty. That ratio
was 1.09 where the condition was a node's first backlog and 1.06 elsewhere. Its cause is not isolated.

| Condition | Write | Lookup | Range scan | Aggregate | Group-by |
|---|---|---|---|---|---|
| `control_baseline` | 36.0 / 35.8, 1.01 (1.015) | 5.4 / 5.4, 1.01 (1.032) | 6.0 / 6.0, 1.01 (1.028) | 5.9 / 5.7, 1.02 (1.044) | 6.4 / 6.3, 1.02 (1.044) |
| `control_slowdown` | 44.6 / 36.3, 1.23 (1.243) | 6.8 / 5.7, 1.20 (1.236) | 7.5 / 6.2, 1.21 (1.230) | 7.2 / 6.0, 1.20 (1.226) | 7.9 / 6.4, 1.23 (1.257) |
| `pool_killed` | 36.7 / 36.7, 1.00 (1.011) | 5.8 / 5.7, 1.02 (1.039) | 6.5 / 6.2, 1.05 (1.072) | 6.3 / 6.0, 1.04 (1.055) | 7.0 / 6.6, 1.05 (1.076) |
| `pool_unresponsive` | 36.3 / 36.4, 1.00 (1.003) | 5.6 / 5.6, 1.00 (1.023) | 6.3 / 6.2, 1.02 (1.036) | 6.0 / 5.9, 1.01 (1.031) | 6.9 / 6.7, 1.04 (1.064) |
| `pool_saturated` | 39.4 / 37.6, 1.05 (1.060) | 6.6 / 6.7, 1.00 (1.020) | 7.4 / 7.3, 1.02 (1.030) | 7.0 / 6.9, 1.02 (1.036) | 7.7 / 7.4, 1.04 (1.062) |
| `continuous_installs` | 37.2 / 36.8, 1.01 (1.023) | 5.9 / 5.8, 1.01 (1.033) | 6.5 / 6.3, 1.05 (1.060) | 6.3 / 6.1, 1.05 (1.071) | 7.2 / 6.8, 1.06 (1.073) |

The medians of writes and lookups are within about 1% of the baseline's. Those of aggregations are 1-4% higher, and those of
range scans 4-5%.

Without added blob latency (`--pairs 5 --samples 2000 --blob-latency-ms 0 --conditions POOL_KILLED`), the write p99 of version 0.1.0
was 21.8 ms against 21.6 ms: a ratio of 1.01 with an upper limit of 1.13. Five short pairs cannot resolve 10%.

#### A bound of 20M rows

**With 400M rows of data and a heap of 8 GiB, every class passes under all four conditions**, with a worst upper limit of 1.074
after ten pairs and 1.058 after twenty.

```
bin/mergepool bench isolation --workload workloads/isolation-narrow.json --samples 8000 --backlog-fractions 0.89 \
  --conditions POOL_KILLED,POOL_UNRESPONSIVE,POOL_SATURATED,CONTINUOUS_INSTALLS --role-jvm-option storage_node=-Xms8g \
  --role-jvm-option storage_node=-Xmx8g --role-jvm-option storage_node=-XX:+AlwaysPreTouch
```

| Condition | Write | Lookup | Range scan | Aggregate | Group-by |
|---|---|---|---|---|---|
| `pool_killed` | 35.4 / 34.9, 1.01 (1.019) | 5.5 / 5.3, 1.03 (1.049) | 6.0 / 5.7, 1.04 (1.056) | 7.7 / 7.4, 1.03 (1.046) | 8.3 / 8.0, 1.03 (1.048) |
| `pool_unresponsive` | 35.2 / 35.3, 1.00 (1.006) | 5.4 / 5.4, 1.00 (1.013) | 5.8 / 5.7, 1.02 (1.044) | 7.4 / 7.4, 1.00 (1.020) | 8.0 / 8.0, 1.00 (1.011) |
| `pool_saturated` | 38.0 / 36.8, 1.03 (1.046) | 6.5 / 6.5, 1.00 (1.019) | 6.9 / 6.8, 1.01 (1.031) | 8.5 / 8.5, 1.00 (1.015) | 9.4 / 9.2, 1.02 (1.043) |
| `continuous_installs` | 36.3 / 35.8, 1.01 (1.022) | 5.8 / 5.7, 1.01 (1.031) | 6.2 / 6.0, 1.02 (1.040) | 8.0 / 7.8, 1.02 (1.046) | 8.7 / 8.4, 1.04 (1.058) |

This run differs from the standard one:

- **The tables are narrower**, with 7 columns each instead of 13 and 10. Apart from the row version, they lack the columns that no query filters or
  aggregates, because two nodes and their buckets with 400M full rows need 80 GB. Keys, tenants, queries and rates are the same.
- **The warm-up had no window with a backlog**, here and in the next run.
- **The two controls were not run** at this bound, so the report says `"passed": false`.
- **One backlog serves all 16 windows** of a pair: 81-95% of the bound in the treatment, and up to 8.3% in the baseline. The first
  90 s after it is built, in which every summary is missing, are not sampled.

The full tables fit with 60M rows, so that the backlog is 30% of the data instead of 5%. In ten pairs, no ratio is above 1.07,
and four upper limits are above 1.10. Under `pool_saturated` the machine was short of page cache, and both nodes read their disk.

```
bin/mergepool bench isolation --max-backlog-rows 20000000 --preload-factor 3 --backlog-fractions 0.89 --pairs 10 \
  --conditions POOL_KILLED,POOL_UNRESPONSIVE,POOL_SATURATED,CONTINUOUS_INSTALLS --role-jvm-option storage_node=-Xms8500m \
  --role-jvm-option storage_node=-Xmx8500m --role-jvm-option storage_node=-XX:+AlwaysPreTouch --role-jvm-option executor=-Xmx1100m
```

| Condition | Write | Lookup | Range scan | Aggregate | Group-by |
|---|---|---|---|---|---|
| `pool_killed` | 35.7 / 35.6, 1.00 (1.021) | 5.4 / 5.3, 1.02 (1.062) | 6.0 / 5.7, 1.05 (1.103) | 5.5 / 5.4, 1.02 (1.049) | 5.8 / 5.6, 1.05 (1.068) |
| `pool_unresponsive` | 34.7 / 34.5, 1.01 (1.015) | 4.9 / 5.0, 0.99 (1.035) | 5.9 / 5.7, 1.04 (1.089) | 5.1 / 5.1, 0.99 (1.013) | 5.5 / 5.3, 1.04 (1.069) |
| `pool_saturated` | 55.0 / 52.1, 1.06 (1.077) | 20.6 / 21.0, 0.98 (0.999) | 36.2 / 35.4, 1.02 (1.046) | 9.5 / 9.0, 1.05 (1.101) | 9.7 / 9.1, 1.06 (1.095) |
| `continuous_installs` | 37.2 / 36.7, 1.01 (1.032) | 6.3 / 6.2, 1.01 (1.047) | 7.4 / 7.0, 1.07 (1.118) | 5.8 / 5.6, 1.04 (1.082) | 6.1 / 5.8, 1.06 (1.103) |

#### p99 against backlog

![p99 of each class against backlog](latency-backlog.svg)

Version 0.1.0 at the bound of 1M rows. Geometric means of five pairs, with one window a point, so differences under 10% are noise.
Each window adds 9% of the bound to the backlog at which it starts, so
the last point covers 89-98%. The report fails by design, because the lower points are outside the treatment's band.

```
bin/mergepool bench isolation --pairs 5 --samples 2000 --conditions POOL_KILLED --backlog-fractions 0,0.3,0.6,0.89 --report sweep.json
python3 bench/plot_latency.py sweep.json docs/latency-backlog.svg
```
