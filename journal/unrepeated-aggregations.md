# Isolation for aggregations that never repeat

## Problem

Block summaries make a repeated aggregation independent of the backlog. `bench isolation` now also sends aggregations with new
filter values, which read every row, and it samples a node's first backlog.

## Pilot runs

These are not evaluations. Each is one pair under `pool_killed` on the same 8-core virtual machine, so a p99 ratio has a
standard deviation of about 0.1, and only the medians and p90 are reliable. Cells are the baseline's latency in ms, and the treatment's ratio to it.

| Version | Windows | Repeated group-by, p99 | Unrepeated group-by, median | p90 | p99 |
|---|---|---|---|---|---|
| Start | 2 | 7.4, 1.17 | 4.7, 1.06 | | 20.6, 1.23 |
| The same again | 3 | 7.6, 1.20 | 4.7, 1.04 | 9.1, 1.08 | 20.9, 1.08 |
| The four changes below, with `-XX:-ZProactive` | 3 | 6.5, 1.03 | 4.2, 1.05 | 8.0, 1.07 | 14.7, 1.14 |
| And dense pages, with `-XX:MaxTenuringThreshold=1`; not kept | 4 | 6.0, 1.00 | 4.1, 1.06 | 7.8, 1.10 | 18.1, 1.03 |

The four changes were timed together. By the profile of the query threads, which fell from 1,820 to 1,420 samples a window:

| Change | Reason |
|---|---|
| Summaries are stored from an aggregation's second run on | Those of unrepeated ones took 6% of the samples, and filled the cache |
| A mostly summarized aggregation starts on the request's thread | It had waited in the queue behind the unrepeated ones |
| Cached pages are found through an array for each file | The cache's hash table took 7% of the samples, and now 4% |
| Wide lanes are tested without finding the candidates first | 15% of the samples, and now 13% of the former total |

## First evaluation

Commit `fc4a5c6`, default options, ten pairs, each on its own virtual machine with 8 AMD EPYC cores.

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

The medians' ratios were at most 1.08. `eb0741f` changed the scheduling of threads afterwards, and was not evaluated.

## Where the difference comes from

- **Hidden rows.** A table with a backlog has 6 to 14% more rows in the partitions that queries read. Its scans take 5 to 9% more CPU
  time, and queueing about doubles that at the p99.
- **The collector.** A young collection takes one of the two CPUs for 0.15 to 0.3 s, every 25 s. In the last pilot, 34 to 44% of the slowest 1%
  of unrepeated aggregations ended during a collection. Without those, the ratios were still 1.09 and 1.13.
- **Work that only the treatment does** takes about 1.5% of a CPU: compiling the code for clustered rows, clustering, and
  redialing the scheduler.

## What failed

- **Dense pages** (`f440c11`). Once scans had spent enough on a page's hidden rows, the cache copied the page without them, and
  `Long.compress` translated a snapshot's bitmap. In one process, with 400,000 rows and 35,000 updates, a group-by took 1.05 to 1.07 times
  as long as without a backlog, and 1.03 to 1.07 times with dense pages. The pilot showed nothing. The number of pages stays the
  same, and translating the bitmap costs 2% of a page's time. The guess that a scan's cost follows its rows was wrong: much of it is the first
  access to each array.
- **Redialing a dead scheduler every 4 s** instead of every second would save 0.4% of a CPU, and delay the recovery from an outage.
  It was dropped.

## Collector options, at 09b6f932

Proactive major collections take 0.6 to 0.8 s about every 50 s, which is enough to decide a p99. So `-XX:-ZProactive -XX:MaxTenuringThreshold=1` was
compared with the defaults: `bench isolation --pairs 4 --samples 4000 --conditions pool_killed`, alternately, on one otherwise idle 32-core machine. One run with the
defaults exceeded its timeout while the host withheld CPU time. Cells are the baseline's p99 in ms, and the treatment's ratio with its 95% interval.

| Options | Pairs | Write | Lookup | Unrepeated aggregate | Unrepeated group-by |
|---|---|---|---|---|---|
| Defaults | 8 | 291, 0.99 (0.95-1.03) | 14, 0.96 (0.86-1.07) | 42, 1.30 (0.61-2.74) | 69, 1.28 (0.57-2.84) |
| Both options | 12 | 330, 1.02 (0.98-1.06) | 46, 1.08 (0.91-1.29) | 114, 0.98 (0.88-1.10) | 161, 0.98 (0.84-1.14) |

**The options were not kept.** They bring the ratio near 1 only by making both nodes' tails two to three times as long. The medians' ratios were 1.04 to 1.06 either way.

These runs are no evaluation: writes exceeded the workload's p99 limit on both nodes, for a cause that was not examined. The four pairs' blob servers shared one disk.

## One pair at a time, 63109b80 against e4918eff

`bench isolation --pairs 1 --samples 2000 --conditions pool_killed --cpus 0-7` on an otherwise idle machine, alternately, three runs each. No answer was wrong.

| p99 | 63109b80 | e4918eff |
|---|---|---|
| Writes with the pool down, ms | 59.8, 60.0, 61.6 | 62.5, 60.9, 60.8 |
| Unrepeated group-by, ratio to the baseline | 1.22, 1.28, 1.11 | 0.87, 1.01, 1.23 |
| Unrepeated aggregate, ratio to the baseline | 1.48, 1.05, 1.46 | 1.06, 1.10, 1.56 |

Writes have not become slower in this test. Both commits miss the 10% promise.

## Second evaluation, at 9ef474eb

Question for separate machines: does the promise hold after the changes of 0.3.0, 0.4.0 and the work on the sale? Ten pairs on one machine take 90 minutes and share its disk, so each pair gets a machine of 8 cores. One more machine profiles both arms.

The options were the defaults, on AMD EPYC machines whose hosts withheld 180 to 1,140 CPU-seconds in 26 minutes. None of 1.97M checked answers was wrong. Cells are as above.

| Class | Baseline p99, ms | Pool killed | Unresponsive | Saturated | Continuous installs | Control: second baseline |
|---|---|---|---|---|---|---|
| Write | 81 | 0.99 (1.01) | 1.00 (1.02) | 1.02 (1.04) | 1.00 (1.00) | 0.99 (1.00) |
| Lookup | 9.9 | 0.99 (1.06) | 1.02 (1.05) | 0.99 (1.05) | 1.02 (1.07) | 1.01 (1.07) |
| Range scan | 11.6 | 1.03 (1.09) | 0.99 (1.03) | 1.02 (1.09) | 1.05 (1.096) | 1.00 (1.05) |
| Aggregate | 11.7 | **1.07 (1.14)** | 1.06 (1.096) | 1.01 (1.06) | **1.08 (1.13)** | 0.97 (1.02) |
| Group-by | 12.1 | **1.04 (1.12)** | **1.07 (1.104)** | 1.02 (1.07) | 1.05 (1.097) | 0.99 (1.05) |
| Unrepeated aggregate | 18.5 | **1.18 (1.37)** | **1.05 (1.15)** | **1.05 (1.16)** | **1.08 (1.20)** | 0.96 (1.04) |
| Unrepeated group-by | 31.8 | **1.16 (1.35)** | **1.04 (1.24)** | **1.09 (1.22)** | **1.14 (1.30)** | 0.96 (1.07) |

**The benchmark did not pass.** Of 28 comparisons, 16 passed, 12 were inconclusive and none failed. One baseline's lookup p99 was 58 ms (limit 50). The second baseline passed, and the slowed one did not. The
method's ten further pairs were not run, because three ratios were above 1.10.

### The cause

In the profile of one window, the query threads of both arms had the same samples to within 2%, so hidden rows are no longer the largest cause. A node allocates 110 MB/s. A collection starts about every 20 s, and
lasts 0.4 to 1.7 s, which is 2 to 7% of the time. Its thread has five times the weight of a query thread, and the slowest 1% of the queries fit into those periods. The treatment's young collections took 680 ms of CPU in 34 s, against 410 ms,
because its new rows survive several of them.

So `pool_killed` ran again on the same ten machines, after `renice -n 19` for the collector's and compiler's threads of both arms:

| Class | Defaults: baseline p99 in ms, ratio (upper limit) | Nice value 19 |
|---|---|---|
| Write | 81, 0.99 (1.01) | 75, 0.99 (1.00) |
| Lookup | 9.9, 0.99 (1.06) | 9.3, 0.99 (1.03) |
| Range scan | 11.6, 1.03 (1.09) | 10.9, 1.04 (1.08) |
| Aggregate | 11.7, **1.07 (1.14)** | 11.0, 1.03 (1.08) |
| Group-by | 12.1, **1.04 (1.12)** | 11.1, 1.01 (1.05) |
| Unrepeated aggregate | 18.5, **1.18 (1.37)** | 16.5, 1.04 (1.09) |
| Unrepeated group-by | 31.8, **1.16 (1.35)** | 25.4, **1.09 (1.18)** |

That removes most of the difference, and does not slow the baseline. The two runs were not alternated, and the two kinds of thread were not separated.

**It is not in the product.** By reasoning, not by a run: a collector with a weight of 15 beside request threads of 1,024 gets almost nothing on saturated CPUs, so an overload would end in allocation stalls as
long as a collection, which can exceed a busy node's lease of 0.75 s. A process cannot lower a nice value again without `CAP_SYS_NICE`. Untried: yielding only while the heap has room, where the process has that
capability; and allocating less, though no site has more than a fifth.
