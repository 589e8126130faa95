# Merges of runs yield to slow delta merges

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
| **Delay them while delta merges are slower than their own recent best** | Chosen. It also covers a lost executor and a node that is short of CPU |

The delay ends after 20 s or at 12 extra runs, because each run slows key searches and dead rows take space.
