# Merges of runs yield while the store is slow

## Problem

At 810c906e, `flash-sale-large.json` passed at multiplier 11 and failed at 13, on a fresh machine with 32 AMD EPYC cores and one virtual disk. The disk failed first.
About every 35 s it was over 90% busy for 10 to 15 s, while it took only 480 to 600 MB/s of writes. In other seconds it took 900 to 1,100. The guest's dirty pages stayed
flat, so the host's writeback is the likely cause; that is not established.

| 15 s of the run at multiplier 13, from | Disk: MB/s written, busy | `flush`, ms | `upload` | `queue` | Highest backlog of 1.2M to 1.3M | Median of the seconds' write p99, ms |
|---|---|---|---|---|---|---|
| 90 s | 699, 62% | 113 | 52 | 5 | 607,000 | 136 |
| 135 s | 570, 93% | 420 | 432 | 100 | 1,208,000 | 1,098 |
| 195 s | 777, 85% | 159 | 118 | 10 | 983,000 | 238 |
| 210 s | 555, 94% | 376 | 402 | 123 | 1,226,000 | 375 |

Every refusal was in such a period. The slow second at 196 to 198 s of earlier runs was, in this one, the catch-up after the period from 183 to 192 s. No collection stalled.
About 150 of the 350 bytes that the store gets for a row come from merges of runs, which can wait.

## Options

| Option | Outcome |
|---|---|
| Hold a demand while merges progress, instead of refusing it | Not built. The periods last 10 s and a write has 250 ms, and the workload counts a write that the backlog delays as a failure too |
| Flush earlier | Not built. The unflushed fifth of the limit is worth 0.4 s, and smaller deltas cost more requests and tiers |
| Delay merges of runs above a fixed backlog | Not built. The backlog follows the rate, so a threshold that fits multiplier 13 would stop them for good at 16 |
| Delay them from 1.45 times the best recent time from a delta merge's creation to its install | Built first (11c775da), and too weak. Once the blob server wrote small files first, that time rose only 1.3 times in a slow period |
| **Delay them from 1.3 times the best recent time of a delta merge's uploads and manifest swap** | Chosen. That time rose 1.4 to 1.7 times |

The delay ends after 20 s, and that of a tier at 18 extra runs, because each run slows key searches and dead rows take space. The first version ended every delay at 12 runs, which a busy shard probably has most of the time.

## Runs

These are all the full runs, at multiplier 13 unless stated. **They do not give this change's own gain:** each commit also has changes to the [blob server](../docs/internals/blob-server.md), the files and the node's CPU use. No answer was wrong.

| Commit, seed | Steal, s | Worst p99 of write, lookup, scan, ms | Refusals | Peak backlog | Disk, GB | Result |
|---|---|---|---|---|---|---|
| 84c9f396 at multiplier 11, 611011 | 10 | 224, 25, 38 | 0 | 943,000 | 36.3 | Passed |
| 810c906e, 611013 | 18 | 1,541, 65, 92 | 8,651 | 1,288,000 | 43.7 | Failed |
| 80421e15 with the first version, 612013 | 4 | 299, 37, 53 | 0 | 762,000 | 30.5 | Failed on the write p99 |
| 80a53a31, 613013 | 7 | 182, 26, 44 | 0 | 738,000 | 33.6 | Passed |

In the last run the disk took 559 to 589 MB/s in the windows of 15 s from 105, 150, 180 and 210 s, in which it was 67 to 77% busy, and 598 to 667 in the window after each. In the run before, slow and other windows did not differ. That is the only sign of the throttle's own effect.

## What limits the rate now

The disk is still 90 to 98% busy in the slow periods. A writer has one batch in flight and sends six or seven a second, so its latency from the due time grows quickly once a write takes twice the usual 41 ms.
The nodes use 8.2 of 12 cores, and lookups pass 50 ms from about 10. Multiplier 16 was not run; in proportion it needs 10 cores and 755 MB/s.
