# Runs of the flash sales with the group log and key indexes

Every run is listed, in order. Each used an AMD EPYC virtual machine of 32 cores and default server flags, and none had a
wrong answer. Runs with the same letter shared a machine. Machines differed: one needed 9.1 node cores for multiplier 4.6,
another 9.2 for multiplier 6. "Steal" is the time for which the machine's CPUs waited for the host, over the whole run.
A shortened run has a sale of the given length and none of the workload's events. A p99 is the worst that is compared with
a limit: 250 ms for writes and 50 ms for lookups. CPU is in seconds per million rows, for nodes / executors / blob servers.

## `flash-sale-large.json`

| Machine, commit | Multiplier, seed | Rows/s | Write / lookup p99, ms | CPU | Steal, s | Result |
|---|---|---|---|---|---|---|
| A `19f05bf` | 8, 101 | 956,282 | 260 / 45 | 8.5 / 1.8 / 1.0 | 72 | Failed: five single seconds of 300 to 680 ms |
| C `c1ac0d3` | 9.3, 107 | 1,113,311 | 109 / 38 | 7.2 / 1.6 / 0.9 | 8 | Passed |
| D `6185883` | 12.5, 109, sale 80 s | 1,498,524 | 147 / 51 | 6.7 / 1.3 / 0.8 | 2 | Failed |
| F `5601b0c` with probes | 12, 7, sale 70 s | 1,440,487 | 134 / 52 | 6.9 / 1.5 / 0.9 | 31 | Failed |
| F `0f67d1d`, a twentieth of the rows | 15, 112, sale 60 s | 1,805,231 | 219 / 55 | 5.3 / 1.5 / 0.7 | 61 | Failed |
| G `74e7caa`, generator on ZGC from here | 11.25, 2701 | 1,347,685 | 103 / 19 in the sale | 6.4 / 1.7 / 0.9 | 54 | Failed after the sale: write p99 434 ms in the first 5 s of recovery |
| G | 9, 2702 | 833,190 | 1,950 / 400 | | 235 | Failed 4 s into the sale, with 10 to 13 cores stolen |
| G | 9, 2703 | 1,077,415 | 143 / 62 | 8.7 / 2.0 / 1.1 | 133 | Failed 100 s into the sale, with 2 to 3 cores stolen |
| H `ab93ccb4` | 8, 2704 | 959,060 | 85 / 16 | 7.2 / 1.8 / 1.0 | 162 | Passed |
| H | 8, 2705 | 957,138 | 89 / 13 | 7.0 / 1.7 / 0.9 | 117 | Passed |
| H | 8, 2706 | 962,254 | 88 / 13 | 7.0 / 1.7 / 1.0 | 4 | Passed |

Series G and H used `--stop-early`. In series H, steal during the load was at most 1.1 cores over 20 s. The cause of the
failure at 11.25 is unknown: the sampled seconds of its sale had no steal, and its recovery was not sampled.

Until series G, about half of the lookup p99 was the generator's own collector ([benchmark-harness.md](benchmark-harness.md)).
The wrong guesses were the nodes' collector and bursts of writeback from the block cache; writeback stayed under 150 MB in
the slowest seconds. At multiplier 8 the nodes use 6 of their 12 cores, so that is not the highest rate.

## `flash-sale.json`

| Machine, commit | Multiplier, seed | Rows/s | Write / lookup p99, ms | CPU | Steal, s | Result |
|---|---|---|---|---|---|---|
| A `19f05bf` | 5.2, 102 | 1,248,001 | 290 / 35 | 9.4 / 1.8 / 2.1 | 22 | Failed |
| C `c1ac0d3` | 5.7, 106, sale 60 s | 1,109,576 | 19,235 / 129 | 11.6 / 1.9 / 2.2 | 415 | Failed, with refusals and 117 queued jobs |
| D `6185883` | 6, 108, sale 50 s | 1,437,089 | 283 / 29 | 10.0 / 1.7 / 2.1 | 1 | Failed |
| D, a draft of `cdc3d1c` | 6, 108, sale 50 s | 1,436,931 | 1,166 / 81 | 10.9 / 1.9 / 2.2 | 71 | Failed |
| E `1fc901c`, 12 tunings switched at random | 4.6, 7, sale 200 s | 1,103,125 | 245 / 31 | 9.7 / 1.5 / 2.1 | 5 | Passed |
| I `d327972` | 5.2, 2711, sale 45 s | 1,247,131 | 212 / 18 | 10.4 / 1.7 / 2.5 | 1 | Passed |
| I `7840d866` | the same | 1,247,573 | 168 / 26 | 10.9 / 1.7 / 2.1 | 2 | Passed |
| I `d327972` | 5.2, 2712, sale 45 s | 1,248,454 | 191 / 16 | 9.8 / 1.5 / 2.4 | 1 | Passed |
| I `7840d866` | the same | 1,248,643 | 164 / 27 | 10.4 / 1.7 / 2.1 | 2 | Passed |
| I `d327972` | 5.2, 2713, sale 45 s | 1,248,145 | 214 / 18 | 10.5 / 1.6 / 2.7 | 10 | Passed |
| I `7840d866` | the same | 1,248,614 | 496 / 118 | 11.0 / 1.7 / 2.3 | 5 | Failed: the nodes saturated 5 s into the sale, with up to 1 core stolen |

Each commit ran with its own generator. Multiplier 8.4 was not tried, because three resources end before it. At 6, on machine D:

| Resource | Used | Scaled to 8.4 |
|---|---|---|
| Node cores: about 3 fixed, and 4.3 per million rows/s. Network threads take 3.4 | 9.2 of 12 | 11.7 |
| Blob server cores, half of them in the kernel | 2.1 of 3 | Up to 2.9 |
| Disk | 737 MB/s, 67% busy | 1,030 MB/s, 94% |

Write p99 fails before any of them. A writer has one batch in flight, and one of `steady_small` sends 21 a second at 8.4.
An M/D/1 estimate then allows about 33 ms for a write. The log's PUT alone took 30 ms at multiplier 6, of which 20 are added.

## Store latency, `flash-sale.json`

| Machine, commit | Load | Write p50 / p99, ms | Result |
|---|---|---|---|
| B `c864c92` | `30,90`, multiplier 2.5, sale 50 s | 55 to 68 / 242 | Passed |
| B `c864c92` | `70,200`, normal phase | 105 to 121 / 359 | Failed |
| E `873ba1f`, which sends each slot twice on such a store | `70,200`, normal phase | 84 to 88 / 235 | Passed. Requests rose from $154 to $189 a node-month |

## Faults, `flash-sale.json`

Each fault lasted 6 to 8 s. Neither run had a write refused with `RETRY_LATER`, and both failed their latency limits.
The last column is the worst group's p99 from the end of the fault to the next one, 14 to 29 s later, in the second run.

| Fault | B `c864c92`, multiplier 3.5: write / read stall, s | F `0f67d1d`, multiplier 3.8 | Write / lookup / range scan p99, ms |
|---|---|---|---|
| Pause the log's leader | 1.65 / 4.45 | 1.56 / 4.33 | 101 / 21 / 201 |
| Kill the log's leader | 1.25 / 3.85 | 1.06 / 5.86 | 115 / 27 / 113 |
| Kill a random node | 0.66 / 4.48 | 1.09 / 3.58 | 107 / 21 / 167 |
| Pause the blob leader | 0.63 / 0.41 | 0.61 / 0.54 | 142 / 16 / 329 |
| Kill the blob leader | 0.33 / under 0.25 | 0.27 / under 0.25 | 515 / 15 / 21 |
| Pause a random blob server | 0.65 / under 0.25 | 0.30 / under 0.25 | 123 / 13 / 21 |

In the first run the nodes used all 12 cores for about 3 s after a leader's fault. Writes are slow 7 s after a blob server
restarts, when the blob servers use 2.8 of their 3 cores. The bucket peaked at 2.07 and 2.20 times the live data.
`0f67d1d` had a node lease of 2.2 s; it is now 2.4 s.

## A full-length pair on a slower machine

`flash-sale.json` at multiplier 5.2, seed 8801, one run each, in this order, on a 32-core machine without steady CPU. Both failed, and the first had no wrong answer.

| Commit | First refused write | Write p99 | Lookup p99 | Node CPU-s per million rows |
|---|---|---|---|---|
| `7840d86` | 130 s | 6.9 s | 107 ms | 11.7 |
| `d327972` | 65 s | 14.5 s | 78 ms | 11.6 |
