# The large sale at multiplier 13

**Result. Multiplier 13 is not confirmed.** 3d98a03c, the release candidate of 0.5.0, passed two of three new seeds at 1,562,000 rows/s or more, and c9f7edbc (0.4.0) none.
The failed run lost 421 s of CPU time to the host, and the passes 14 and 16 s. Of the ten runs from db5f1bee on, the seven with at most 79 s of steal passed, and the three with 223 s or more failed.
No failed seed was repeated, so steal is the likely cause but not a proven one. The runs do not cover later commits, of which 754c9a90 changes the cap on backlog shares.

## Runs

`flash-sale-large.json`, alternately on one fresh machine with 32 AMD EPYC cores. c9f7edbc ran with `--stop-early`, so its figures cover only the first 30 to 70 s of the sale. No answer was wrong.
[run-merge-throttle.md](run-merge-throttle.md#runs) has the earlier runs, of which one more passed at 13.

| Seed | Commit | Steal, s | Rows/s | Worst p99 of write, lookup, scan, ms | Throttled writes | Result |
|---|---|---|---|---|---|---|
| 614101 | c9f7edbc | 141 | 1,555,953 | 327, 55, 96 | | Refused a write at 90 s |
| 614101 | 24ca21f0 | 4 | 1,568,452 | 198, 26, 44 | 0 | Passed |
| 614102 | c9f7edbc | 599 | 1,555,314 | 558, 64, 94 | | Failed on the write p99 at 90 s |
| 614102 | 24ca21f0 | 1,191 | 659,558 | 135,922, 60, 84 | 130,486 | Failed on latency, with 911 refusals in the drain |
| 614103 | c9f7edbc | 2 | 1,558,620 | 599, 58, 88 | | Failed on the write p99 at 109 s |
| 614103 | 24ca21f0 | 5 | 1,474,562 | 30,278, 33, 59 | 124,747 | Failed on the write p99 |
| 615101 | db5f1bee | 251 | 1,561,971 | 248, 74, 122 | | Failed on the query p99 |
| 615102 | db5f1bee | 55 | 1,556,911 | 185, 26, 46 | | Passed |
| 615103 | db5f1bee | 11 | 1,562,076 | 164, 22, 37 | | Passed |
| 717101 | f7cb5db7 | 79 | 1,559,005 | 248, 47, 75 | | Passed |
| 717102 | f7cb5db7 | 223 | 1,554,076 | 441, 31, 50 | | Failed on the write p99, with 42 refusals at the limit of a successor's shards |
| 717103 | 9ef474eb | 20 | 1,561,168 | 223, 31, 53 | | Passed |
| 717103 | 4357237a | 8 | 1,561,257 | 185, 26, 44 | | Passed |
| 811101 | c9f7edbc | 28 | 1,559,686 | 305, 34, 55 | | Refused a write at 93 s |
| 811101 | 3d98a03c | 16 | 1,563,342 | 208, 27, 45 | | Passed |
| 811102 | c9f7edbc | 4 | 1,555,887 | 247, 40, 66 | | Refused a write at 129 s |
| 811102 | 3d98a03c | 14 | 1,562,481 | 178, 24, 42 | | Passed |
| 811103 | c9f7edbc | 3 | 1,568,138 | 265, 44, 80 | | Refused a write at 110 s |
| 811103 | 3d98a03c | 421 | 1,510,965 | 12,829, 1,004, 1,741 | | Failed on latency and backlog growth, with 3,738 refusals from 202 s |

In both failures of 24ca21f0 the [write throttle](write-throttle.md) was limiting, which db5f1bee removed.
The runs of db5f1bee and of f7cb5db7, which has the fixes of waits and backlog shares, each had another such machine, without c9f7edbc. In one run each, `request-cost.json` cost $118.0 a node-month on db5f1bee and $117.8 on c9f7edbc, and `bench queries --scale 0.1` had a ratio of 1.09 on both.

The pair at seed 717103 had a machine of its own: 9ef474eb and 4357237a took 6.04 and 5.79 CPU-seconds of the nodes per million rows, with peak backlogs of 969,000 and 687,000. One pair shows no speedup.
The six runs from seed 811101 on shared another. In them c9f7edbc refused 183 to 198 writes before it was stopped, with peak backlogs of 1,142,000 to 1,271,000.

At multiplier 8, 3d98a03c passed its one run (seed 811104, 16 s of steal): 956,487 rows/s, worst p99s of 88, 12 and 20 ms, a peak backlog of 570,000, and 6.7 CPU-seconds of the nodes per million rows.
It [failed `flash-sale-failover.json`](takeover-visibility.md#the-whole-workload) at that multiplier.

## Where the time goes

The three runs of 3d98a03c. Cores and disk throughput are from `/proc`, over the 180 s of the sale; threads are grouped by name and sampled every 10 s. Medians cover the whole run.
The limits for cores, CPU-seconds and the disk were not measured again: they are from the table of 24ca21f0.

| Quantity | 811101, passed | 811102, passed | 811103, failed | Limit |
|---|---|---|---|---|
| Steal in the sale, s | 3 | 2 | 333 | |
| Write: median; worst p99, ms | 41; 208 | 40; 178 | 53; 12,829 | 21, one store request |
| Lookup: median; worst p99, ms | 3.5; 27 | 3.6; 24 | 5.6; 1,004 | |
| Range scan: median; worst p99, ms | 8.5; 45 | 8.6; 42 | 12.3; 1,741 | |
| Nodes' running cores: all; the busiest node | 8.0; 3.3 | 8.1; 3.3 | 8.9; 3.7 | 12; lookups pass 50 ms from about 10 |
| Nodes' threads that wait for a core, mean | 4.4 | 4.5 | 9.3 | |
| Network threads, running / waiting for a core | 2.84 / 1.01 | 2.91 / 1.06 | 2.94 / 2.01 | |
| Installs and key searches (`background`) | 1.42 / 0.64 | 1.41 / 0.63 | 1.51 / 1.47 | |
| Publication (`worker`) | 0.94 / 0.62 | 0.95 / 0.64 | 0.96 / 1.02 | |
| Lookups | 0.37 / 0.22 | 0.36 / 0.22 | 0.55 / 0.67 | |
| Young collections | 0.36 / 0.06 | 0.37 / 0.06 | 0.50 / 0.25 | |
| CPU-seconds per million rows: node, executor, blob server | 5.7, 2.0, 1.0 | 5.8, 2.0, 1.0 | 6.6, 2.1, 1.1 | Node: about 0.7 |
| Disk: MB/s written, read; busy | 616, 1; 59% | 618, 1; 60% | 583, 1; 65% | About 900 MB/s, but 500 to 700 in its slow periods |
| Peak disk use, GB | 30.6 | 33.5 | 36.8 | 45 |
| Bytes to the disk for a row | 394 | 396 | 386 | About 300 |
| From arrival to install, mean, ms | 917 | 914 | 1,059 | 186, nine store requests |
| Of which unflushed, flush, threshold, queue | 496, 115, 69, 5 | 500, 112, 66, 6 | 483, 173, 72, 16 | |
| Download, merge, upload | 26, 33, 53 | 26, 33, 50 | 28, 40, 104 | |
| Check, prepare, swap, publish | 22, 33, 64, 3 | 22, 32, 63, 3 | 24, 40, 75, 5 | |
| Peak backlog | 729,000 | 962,000 | 1,294,000 | 1,300,000 |
| Seconds above the p99 limit, of 200: writes, lookups, scans | 9, 6, 1 | 6, 5, 1 | 67, 70, 56 | |

The seconds above the limits coincide with these conditions:

- **Slow writes: a busy disk.** In those seconds of the two passes the disk was 85% and 93% busy, at 625 and 561 MB/s. The nodes ran on their usual 8 cores.
- **Slow lookups: busy nodes.** The nodes ran on 9.8 and 9.4 cores. The executors ran on 3.8 and 2.5, against a mean of about 3, so bursts of merges, which the traces of earlier commits showed, fit only the first run.
- **The failed run: steal.** In the sale's seconds with slow writes the host took 5.5 of the 32 cores on average, and the disk was 84% busy at 485 MB/s.

The time has not moved since 24ca21f0, whose passing run had 8.3 running cores, 5.9 CPU-seconds of the nodes per million rows, and 928 ms from arrival to install.
