# Queries and installs of a new owner at the peak

**Result. The stall at full size is traced, and only partly removed.** Queries still stall for 3.7 to 5.6 s after a kill at 960,000 rows/s, and two of three runs refused writes.
In [one run of the whole workload](#the-whole-workload) on `3d98a03c`, a kill stalled queries for 3.4 s and a pause for 7.9 s, and writes were refused after both.

## Problem

`flash-sale-failover.json` at multiplier 8 [stalled queries for 6 to 7 s](short-lease.md#full-size), and refused 2,000 to 4,000 writes.

## Where the time went

On 32 cores, of which the nodes share 12. Seconds count from the revocation, which follows the kill by about 1 s.

| Seconds | Step |
|---|---|
| -0.9 to -0.6 | The prefetch starts |
| 0.1 to 0.2 | The large shards are served |
| Until 2.3, 2.4 and 7.0 | Their visibility is resolved. No install of a shard is prepared before that, so its backlog grows |
| Until about 4 | Range scans are refused at their limit, and repeated 2 s later |
| 0 to 3, 4 or 7 | The nodes use 11 or 12 cores, against 5 or 6 before the kill |

Flight recordings of a smaller case (six shards of 6M rows, 120,000 rows/s, all roles on 6 cores) showed four causes:

1. A range scan of 100 rows resolved a page of 4,096 rows in each of about 14 runs. Only one such scan ran for each processor, and a refused one returned after 2 s.
2. Writes were searched while the pages still awaited their recovery. Each was then deferred, and searched again by itself instead of in a sorted batch.
3. The background resolution and up to three installs visited the same pages in the same order. This is from the code; the recordings show only that they overlap.
4. With overloaded CPUs the two survivors missed four of each other's probes again and again. Each time they prefetched all of the other's shards: 18 and 24 times in 29 s. At full size this happened once in six runs.

## Options

| Option | Verdict |
|---|---|
| **A short read checks only its own rows**, against the newer files and the memtable | Chosen. It needs the index pages that the read needs anyway. Such scans now have the limit of uncached ones, and a refusal asks for 0.5 s |
| **Recover the pages before searching the writes** | Chosen. The wait ends after 10 s, because a read of a key that was just written compares every unsearched write |
| **A thread skips the pages that another is resolving**, and returns to them last | Chosen |
| **After a false suspicion, prefetch only a node that is found stopped** | Chosen. A pause within 10 s of a stall loses 0.5 s of prefetching |
| Search each newer file's keys in sorted batches during the recovery | The recovery is half of the resolution's samples, so at most a third is gained. Not built |
| Install a delta's merge before the recovery has ended | A deferred write needs its page's recovery and its row in memory. Not built |

The changes were not timed separately.

## Runs

The smaller case, one run each, with the default lease of 3 s: the longest query took 5.8 s before, with 53 refused scans, and 3.7 s afterwards, with none.

Full size, alternately on one fresh machine, with random seeds. The workload was shortened to 15 s of warm-up, 35 s of the sale and the kill, and `--stop-early` skipped
the final comparison. No logged answer was wrong. These are all the runs. The pause was not run.

| Commit | Steal, s | Longest write, query, s | Resolved after, s | Refused scans | Refused writes |
|---|---|---|---|---|---|
| `81744caa` | 23 | 3.1, 5.1 | 7.0 | 180 | 1,578 |
| `6289d0a6` | 10 | 0.9, 4.1 | 2.2 | 74 | 389 |
| `81744caa` | 133 | 1.0, 4.8 | 2.4 | 137 | 795 |
| `6289d0a6`, the log's leader was killed | 90 | 4.7, 3.7 | 2.4 | 0 | 4,780 |
| `81744caa` | 49 | 0.8, 4.6 | 2.3 | 72 | 0 |
| `6289d0a6` | 4 | 1.1, 5.6 | 3.0 | 218 | 0 |

The ranges overlap, so these runs show no gain.

## The whole workload

`3d98a03c`, the release candidate of 0.5.0, **failed** its one run of the unchanged workload at multiplier 8: seed 811105, on a fresh machine with 32 AMD EPYC cores and 7 s of steal. No answer was wrong.

| Fault | Longest write, query, s | Refused writes | Nodes' running cores, of 12 |
|---|---|---|---|
| Kill at 106 s | 1.8, 3.4 | 38, at 111 s | 10.7 to 11.9 from 107 to 113 s, against 5.5 before |
| Pause from 206 to 214 s | 5.1, 7.9 | 6,363: from 208 to 219 s, and at 227 and 233 s | 10.9 to 11.9 from 207 to at least 216 s |

The targets are 1 s and 1.5 s. The table has the report's figures for each event. Just after the pause, the write p99 of one second was 6.3 s.
The run failed on the refusals, and on write p99s of 368 to 525 ms in the phase after the pause, against a limit of 250 ms. The worst p99s of lookups and range scans in the checked phases were 33 and 58 ms, and range scans were refused 753 times.
It ingested 959,980 rows/s, with a peak backlog of 984,000 and 47.9 GB of disk. The nodes took 8.05 CPU-seconds per million rows, against 6.7 [without node faults](sale-at-13.md#runs).

## What remains

- The guess that the visibility alone holds up the scans was wrong. In the last run they were slow for 2 s after every shard was resolved, while the nodes had no idle core.
  Each survivor then also downloads the columns of its new shards. The nodes were not profiled at full size.
- In the fourth run the shards were resolved in time and the nodes had idle cores, but only 25 to 50 merges a second were installed, as many as without a backlog, against up to 90 in the other recoveries.
  The backlog stayed at its limit for the 10 s that were examined. The store and the caches share one disk, so a run with a lower `--download-bytes-per-second` is the next experiment.
