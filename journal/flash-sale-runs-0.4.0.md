# Runs of the large flash sale for release 0.4.0

**Question.** What is the highest rate of `flash-sale-large.json` that passes on three new seeds in a row, and what limits it?

**Result. No rate was confirmed.** The last series, at multiplier 9, passed on one of three seeds. No run that produced a report had a wrong answer.

## Every run

```sh
bin/mergepool bench run workloads/flash-sale-large.json --rate-multiplier M --seed S
```

Each letter is a fresh virtual machine with 32 AMD EPYC cores and one virtual disk, which all roles share. *Steal* is the time for which its CPUs waited for the host's during the whole run.
A p99 is that of the worst tenant group and phase; the limits are 250, 50 and 100 ms, and that of the disk is 45 GB. *Sampled* runs had GC logs and a script that read `/proc`, and C also a CPU profiler.

| Machine, commit | Multiplier, seed | Rows/s | p99 of write / lookup / range scan, ms | Disk, GB | CPU-s per million rows: node / executor / blob | Dollars a node-month in the sale | Steal, s | Result |
|---|---|---|---|---|---|---|---|---|
| A `eee5151d` | 8, 41801 | 958,286 | 93 / 17 / 28 | 35.2 | 6.9 / 2.3 / 1.3 | 3,044 | 4 | Passed |
| A `0cccadd2` (0.3.0) | 8, 41801 | 958,250 | 231 / 18 / 27 | 34.5 | 8.0 / 2.1 / 1.3 | 3,047 | 10 | Passed |
| B `eee5151d` | 10, 41802 | 1,200,224 | 508 / 163 / 191 | 40.2 | 6.1 / 2.1 / 1.2 | 3,246 | 52 | Failed on latency |
| C `b4dd8e01`, sampled | 12, 41804 | 1,438,533 | 5,882 / 180 / 265 | 47.7 | 6.9 / 2.0 / 1.1 | 3,529 | 14 | Failed, with refusals |
| D `58131f8d` with timers, ingest threads and four bulk transfers at once, sampled | 12, 41804 | 1,254,130 | 54,002 / 264 / 323 | 45.4 | 7.6 / 2.2 / 1.1 | 2,305 | 2,660 | Failed, with refusals |
| E `0746633d`, sampled | 11, 41805 | 1,319,158 | 497 / 103 / 126 | 42.3 | 6.0 / 2.3 / 1.1 | 2,486 | 6 | Failed, with refusals |
| F `c41fc744` with buffered blob files and two bulk transfers at once, sampled | 12, 41804 | 1,438,213 | 4,395 / 194 / 310 | 49.0 | 6.7 / 2.2 / 1.3 | 2,529 | 280 | Failed, with refusals |
| G `c41fc744` with buffered blob files and smaller key ranges, sampled | 11, 41805 | | | | | | 3,341 | Failed: 75 s behind, and ended by a timeout before its report |
| G `c41fc744`, sampled | 11, 41805 | 1,319,055 | 3,459 / 132 / 215 | 46.8 | 6.9 / 1.9 / 1.1 | 2,433 | 24 | Failed, with refusals |
| H `5a2fd2fa` | 11, 41805 | 1,319,110 | 367 / 43 / 71 | 37.4 | 6.3 / 2.2 / 1.1 | 2,447 | 29 | Failed on the write p99 alone |
| I `3d82eb4b` | 9, 41811 | 1,079,272 | 2,554 / 120 / 156 | 38.1 | 8.4 / 2.6 / 1.4 | 1,968 | 987 | Failed, with refusals |
| I `3d82eb4b` | 9, 41812 | 1,078,354 | 663 / 116 / 168 | 37.5 | 7.9 / 2.8 / 1.3 | 2,018 | 732 | Failed, with refusals |
| I `3d82eb4b` | 9, 41813 | 1,078,750 | 176 / 21 / 32 | 36.8 | 6.6 / 2.2 / 1.1 | 2,185 | 10 | Passed |

Before these, multiplier 12 with seed 911731 failed on one machine for both `0cccadd2` (1,273,294 rows/s, write p99 36.7 s, 304 s of steal) and `eee5151d` (1,420,924 rows/s, 3.5 s, 12 s of steal).

`flash-sale-failover.json` ran once, on B at `eee5151d`, with multiplier 6 (716,086 rows/s) and seed 41803. It refused no write, but **failed** 15 latency limits, with a p99 of up to 495, 112 and 1,186 ms; those that were printed followed the
node's return or the pause. The kill stalled writes for 1.5 s and queries for 5.9 s, and the pause for 2.8 and 6.6 s.

## What limited the rate

| Observation | Cause | State |
|---|---|---|
| On E the disk completed fewer than six flushes in 340 to 550 ms, while it wrote 250 MB and dirty pages stayed at 9.3 to 9.9 GB | The kernel's writeback of the block caches | [Paced](sale-latency.md) |
| Flushes and uploads took 170 to 300 ms, and downloads 40 | Large bodies queued in the blob server | 140 and 79 ms on H, with whole-chunk writes and a queue for short files |
| The manifests grew to 18 to 21 GB for 12 to 13 GB of live data, and the caches with them | Whole-range merges fell behind | 15.7 GB on H, with smaller ranges and more of these merges at once |
| The disk was 70 to 80% busy at 500 to 650 MB/s of writes, and for seconds took only 100 to 240 MB/s | One virtual disk takes the log, the merges and three caches. The cause of its slow periods is unknown | Open |
| At multiplier 12 one node used 3.5 cores and the others 2.5. It was taken to be the log leader | The leader handles every row | Open |

## Wrong guesses

- **The blob server's limit of one large transfer at a time causes the queue.** With two or four, uploads still took 215 and 262 ms. Both runs had steal, so a small gain would not have shown.
- **Disk reads delay the writes.** The page cache removed all of the blob server's reads on F, and flushes took as long as before.
