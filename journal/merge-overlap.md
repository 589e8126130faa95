# Overlapping short merges

## Problem

`flash-sale-large.json` was refused at the backlog limit with every slot taken, while a busy slot used 0.28 of a core. A delta merge of
45,000 rows is two round trips to the store and a little computing. It also waited behind long merges and behind another tenant's
burst, because a slot that falls idle goes to whoever has a queued job.

## Method

The whole workload needs 32 cores, and six were available. The scaled copy has one node, 8 sale shards of 7.5M rows in all, three executors of
one slot, a limit of 250,000 rows and 157,000 rows/s for 55 s, with the workload's executor kill, job burst and scale-down. Its limit lasts
1.6 s of ingest, as a node's does at multiplier 16. Jobs are a quarter of the real size, queries a tenth of the real rate, and latency is not
limited. So it shows queueing, and says nothing about the headline's CPU or disk.

The node follows every thousandth row through the steps, so the histogram is weighted by rows, as the backlog is. One sample for each file
would be dominated by quiet shards.

## Options

| Option | Outcome |
|---|---|
| Four times the slots | Not built. A slot needs 512 MiB, and a burst takes the new ones as well |
| A separate pool of slots for small merges | Not built. A tenant would have two shares of the same cores |
| A tenant's slot carries several of its jobs, and stays with it briefly when idle | Not built. Exact, but the first job still waits for a preemption, and the slot idles |
| Short jobs at nice 6, so that the kernel gives them a quarter of a core | Not built. Threads that they start inherit it, and delta merges would yield to long ones |
| **A short job counts as the part of a core that it needs, and starts at once within its tenant's share** | Chosen |

The chosen one lets the pool hold more than its slots. Lag and a preemption on the 5 s average repay that. An excess of under one slot remains,
because a long job cannot be divided.

## Results

Alternate runs, three seeds. For seed 1 "before" is an earlier commit, and for the others the same build with an executor heap too small to overlap.

| | Before | After |
|---|---|---|
| Passed | 0 of 3: refused 1 s into the burst | 3 of 3 |
| Peak backlog, of 250,000 | 248,010; 247,355; 247,434 | 169,849; 160,056; 188,616 |
| `queue`, mean ms | 159, 161, 179 | 7, 7, 7 |
| `queue`, maximum ms | 1,768; 2,055; 2,468 | 473, 73, 129 |
| Executor CPU-s per million rows | 5.5, 5.8, 6.5 | 5.6, 5.6, 5.5 |

The other means, in ms, for seed 2 after the change: `unflushed` 377, `flush` 85, `threshold` 45, `download` 30, `merge` 18, `upload` 32, `check` 25,
`prepare` 44, `swap` 54, `publish` 4. The nine round trips alone take about 200 ms, against 299 from the flush's start on, without `threshold`.

With one slot in all, no faults, a limit of 600,000 rows and 235,000 rows/s offered (one run each), the node took 194,000 rows/s without overlap and all with it.
In the seconds that had a queued job, the executor used 0.39 and 0.64 of a core. The target of 0.85 is not shown: the second run's queue was often empty,
and four jobs that each compute for a fifth of their time cannot exceed 0.8.

A merge of 250,000 sample delta rows ran in a heap of 96 MiB that also held its inputs and outputs, and not in 80.

Two smaller changes were not timed by themselves. Overlapped jobs of a lost executor skip the hold of 0.3 s. A new executor takes one short job at
first: the longest `merge` of a run was 0.4 to 1 s, which we attribute to its class loading.

`executor-removal.json` and `long-merge.json` passed once each, and `bench fairness` in 12 of 12 trials. Its jobs are all long, so shares between short and long
jobs are checked only by `OverlapTest`, in virtual time.

## Wrong guesses

- The first scaled copy kept all 24 shards and 8 slots, and cut jobs to under 10,000 rows. At 40 ms of store latency the old scheduler passed it twice,
  at 61,000 and 84,000 rows/s, with a mean `queue` of 149 and 110 ms against 7. A queued delta merge grows, which hides a shortage of slots until
  the limit is near.
- Short jobs first took any idle slot time. They then starved their own tenant's more urgent long job, and exceeded a share of 4 by 9% when their size did
  not divide it. `OverlapTest` found both.

## Not built

**A smaller takeover reserve** ([built later](takeover-reserve.md)). With a limit L, each member must keep what any one survivor would inherit below the bound minus L.

- A fixed L of two thirds, for three nodes, leaves one third of the bound to a tenant with one shard, which has half today.
- The catalog cannot choose L, because any table may take the load. A table with one shard on a node sends it all to one survivor, and the headline has ten such tables.
- Taking the largest half of each table's shards needs no fixed successors. But flushes leave the shards' backlogs evenly spread from 0 to twice the mean, so that
  half holds about three quarters. The best L is then 0.57 of the bound, which leaves 0.43 to a tenant with one shard (computed).
- What remains is a protocol: a member promises a smaller exposure under a fixed map of successors, and raises it only when its peers have made room.
  It gains at most a third with three nodes, and must survive catalog changes with the pool down.

**`check` beside `prepare`.** It would save one round trip, about 16,000 rows of a node's backlog at 640,000 rows/s.

**A job before the flush's manifest swap.** It would save two round trips, and two of a job's six PUTs if both edits shared a swap. Inputs would no longer
all be live files, on which the install's checks rest.
