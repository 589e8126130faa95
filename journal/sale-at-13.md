# The large sale at multiplier 13

**Result. Multiplier 13 is not confirmed.** db5f1bee passed two of three new seeds, 24ca21f0 one, and c9f7edbc none. In both failures of 24ca21f0 the [write throttle](write-throttle.md) was limiting, which db5f1bee removed.

## Runs

`flash-sale-large.json`, alternately on one fresh machine with 32 AMD EPYC cores. c9f7edbc ran with `--stop-early`, so its figures cover only the first 30 to 50 s of the sale. No answer was wrong.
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

The runs of db5f1bee and of f7cb5db7, which has the fixes of waits and backlog shares, each had another such machine, without c9f7edbc. In one run each, `request-cost.json` cost $118.0 a node-month on db5f1bee and $117.8 on c9f7edbc, and `bench queries --scale 0.1` had a ratio of 1.09 on both.

## Where the time goes

The passing run, seed 614101. Cores and disk figures are from `/proc`, over the sale.

| Quantity | Measured | Limit |
|---|---|---|
| Write: median; worst p99 | 42 ms; 198 ms | 23 ms, one store request |
| Lookup: median; worst p99 | 3.9 ms; 26 ms | |
| Nodes' running cores | 8.3: 3.3 on the busiest node, and 2.4 on each other | 12; lookups pass 50 ms from about 10 |
| By thread, running / waiting for a core | Network 2.88 / 1.05, installs and key searches 1.46 / 0.67, publication 0.97 / 0.69, young collections 0.38, lookups 0.37 | |
| CPU-seconds per million rows | Node 5.9, executor 2.1, blob server 1.0 | Node: about 0.7 |
| Disk | 609 MB/s written, 1 read, 64% busy; 34.3 GB | About 900 MB/s, but 500 to 700 in its slow periods; 45 GB |
| Bytes to the disk for a row | 390 | About 300 |
| From arrival to install, mean | 928 ms: unflushed 488, flush 126, threshold 66, queue 5, download 26, merge 35, upload 62, check 22, prepare 33, swap 65, publish 3 | 210 ms, nine store requests |
| Peak backlog | 996,000 | 1,300,000 |
| Seconds above the p99 limit, of 200 | Writes 8, lookups 5 | |

In the runs that were traced by the second, slow writes fell in the disk's slow periods, and slow lookups in bursts of merges.
