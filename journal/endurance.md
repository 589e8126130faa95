# Endurance

## Problem

A leak of memory, threads, files or objects shows only after a long run, and the first such run had two faults of its own:
each node's 1.2 GiB of files fitted in its memory limit, and nothing measured manifests or garbage. The workload now preloads
72M rows instead of 36M, and `tools/sample_resources.py` lists the bucket. It calls a file garbage if no manifest has it just
after the listing, so outputs of running merges count too.

## Runs

All used one 8-core virtual machine and a cache of 512 MiB.

| Commit | Minutes | Outcome |
|---|---|---|
| e5bcf06 | 60 | 36M rows. 329,819 answers, none wrong. Blob server memory rose from 309 to 342 MiB, and the large table's files from 290 to 360 |
| ce22579 | 34 | Stopped to test newer code, so its answers were not checked. Files stayed between 649 and 689, and manifests between 110 and 115 KB |
| 4b94da5 | 21 | Stopped likewise. Files rose from 652 to 732, and blob server memory from 810 to 832 MiB |
| e257eac | About 24 | Meant to be the full hour. The virtual machine was lost with its samples. The cause is unknown: a machine that runs out of memory is reported in the same way as one that its host takes back |
| e257eac | 34 | Two runs side by side, both with the same seed. The first passed, with 186,765 answers checked. The second's samples were alike up to minute 30, with up to 1,442 MiB on a node, but it was stopped before its answers were checked. Both outlasted the lost run |

With ZGC, a node's heap is shared memory and is missing from `anonymous_mib`, which fell from 780 to 265 MiB. Compare
`resident_mib`, which also includes the mapped cache files.

## Why lookup p99 rose

At `e257eac`, the lookup p99 of the median second was 27, 61, 96 and 195 ms in successive windows of 8 minutes, while write
p99 stayed at 41 to 43 ms. A copy of the workload with three times the writes, and phases of 2 minutes, ages faster. It showed that
only the large table was affected, and that its range scans were far worse than its lookups.

There were two causes. Updates move the rows that queries read into small runs while the old files are still read for their other
rows, so the files in use grow beyond the cache, and more than 1% of the requests miss. And a miss was slow: it read 13
columns one after the other, for each run of a range scan, in blocks of 256 KiB. The p99 climbed from one store round trip
towards twelve as the miss rate rose. Key pages, footers and page indexes were not the cause: they stay on the heap.

Each row is one run of 17 minutes at three times the writes, with every answer right. Cells are the p99 of the large table in ms, in
minutes 1 to 3, 7 to 9 and 15 to 17.

| Version | Lookup | Range scan | GB read from the store, by all roles | GETs |
|---|---|---|---|---|
| `1c7122a` | 124, 253, 270 | 538, 602, 1,060 | 31.7 | 69,000 |
| All pages requested at once, blocks of 32 KiB, eviction by reads per byte | 36, 42, 43 | 72, 88, 99 | 25.2 | 82,000 |
| And one request for the pages of a file that are within 128 KiB of each other | 40, 40, 47 | 85, 82, 241 | 25.4 | 76,000 |

The three changes of the second row were not timed separately; `PrefetchTest` counts the round trips of the first. The third
row's change saved 7% of the requests and no latency. Its last window includes whole merges of the hot ranges.

A cache of blocks on disk, instead of whole files, was not built. It would suit small runs, which are read mostly at one end,
and scans of a few columns.

## Why files and bytes grew

It was the first rise of a sawtooth. `MergePolicyModel` with one shard of this workload showed that its hot range reaches the
dead-row trigger after 62 minutes, at 1.13 stored rows per live row, and then starts again. A real run at five times the writes
confirmed the bound. In 45 minutes, which hold the updates of 3.75 hours, live files stayed between 690 and 741, their bytes
between 5,482 and 5,900 MiB and manifests between 115 and 123 KB, from the second minute on. Lookup p99 was 36 to 45 ms in each 5 minutes
after the first, and 247,108 answers were right.

In that run the median range scan rose from 7 to 32 ms after 25 minutes and stayed there: it reads every run of four shards, so most scans
then missed somewhere. That led to the [`hot_spot` trigger](merge-policy.md#hot-spots-in-large-ranges). It gained less than the model
predicted. In 13 minutes at five times the writes, bytes peaked at 5,760 MiB and then fell to 5,538, but the large table's median
range scan still rose from 9 to 40 ms. The model starts from one run per range, and a loaded shard does not.

## Result

Two full hours at `0b6740e` kept lookup p99 at or below 36 ms after the first five minutes; [the next section](#endurance-results-as-published-at-d327972)
has them. The file count went from 687 to 756 and from 716 to 784, mostly in the first 20 minutes. Whether it stops with the
`hot_spot` trigger needs a longer run.

## Endurance results, as published at d327972

```sh
bin/mergepool bench run workloads/endurance.json --role-argument storage_node=--cache-bytes=536870912
# Beside it; the run prints the directory.
tools/sample_resources.py DATA_DIRECTORY --table orders_0 order_lines --table stock_0 inventory --table stock_1 inventory
```

Two runs of one hour with different seeds passed, with 660,492 answers checked, 0 wrong, and a write amplification of 2.7 and
2.5. Each had 12,000 skewed rows/s and 20 ms of store latency on an 8-core AMD EPYC virtual machine, at commit `0b6740e`. Each
of the two nodes owned about 2.7 GiB of files, against a memory limit of 1.5 GiB and a cache of 0.5 GiB. Most requests touch
recent keys.

A cell has the two runs. Each figure is the highest of its samples, or for a p99 the higher of two windows of five minutes. The
first p99 includes the warm-up.

| Minutes | 2 to 10 | 10 to 20 | 20 to 30 | 30 to 40 | 40 to 50 | 50 to 60 |
|---|---|---|---|---|---|---|
| Node: resident memory, MiB | 1,437 / 1,431 | 1,440 / 1,436 | 1,442 / 1,438 | 1,438 / 1,438 | 1,442 / 1,438 | 1,446 / 1,441 |
| Node: threads | 92 / 90 | 85 / 87 | 104 / 93 | 128 / 103 | 115 / 153 | 132 / 96 |
| Node: open files | 328 / 313 | 277 / 285 | 290 / 282 | 305 / 290 | 301 / 331 | 298 / 278 |
| Executor: resident memory, MiB | 1,315 / 1,369 | 1,301 / 1,425 | 1,191 / 1,277 | 1,188 / 1,182 | 950 / 1,182 | 1,038 / 1,229 |
| Scheduler: resident memory, MiB | 348 / 344 | 349 / 345 | 345 / 343 | 301 / 302 | 285 / 285 | 285 / 285 |
| Blob server: resident memory, MiB | 1,238 / 1,372 | 1,240 / 1,361 | 1,241 / 1,361 | 1,259 / 1,361 | 1,266 / 1,370 | 1,269 / 1,370 |
| Blob server: open files | 355 / 349 | 326 / 329 | 331 / 326 | 348 / 331 | 345 / 360 | 342 / 326 |
| Blob server: disk, MiB | 5,733 / 5,866 | 5,795 / 5,753 | 5,958 / 5,893 | 6,001 / 5,976 | 5,900 / 6,174 | 5,890 / 5,969 |
| Live files | 687 / 716 | 730 / 746 | 736 / 752 | 746 / 760 | 760 / 780 | 756 / 784 |
| Live files, MiB | 5,566 / 5,569 | 5,613 / 5,573 | 5,681 / 5,684 | 5,791 / 5,800 | 5,660 / 5,865 | 5,626 / 5,681 |
| All 8 manifests, KB | 115 / 119 | 122 / 124 | 123 / 125 | 124 / 126 | 126 / 130 | 126 / 130 |
| Files in no manifest, MiB | 4 / 3 | 10 / 75 | 8 / 17 | 13 / 74 | 6 / 2 | 71 / 135 |
| WAL objects | 2,045 / 2,039 | 1,996 / 1,967 | 1,993 / 1,953 | 1,909 / 1,914 | 1,949 / 1,921 | 1,887 / 1,944 |
| Write p99, ms | 80 / 71 | 55 / 53 | 55 / 55 | 55 / 54 | 55 / 103 | 54 / 56 |
| Lookup p99, ms | 55 / 41 | 29 / 28 | 36 / 33 | 36 / 35 | 32 / 36 | 35 / 35 |
| Range scan p99, ms | 104 / 80 | 63 / 67 | 73 / 73 | 76 / 75 | 71 / 79 | 70 / 73 |

Memory, open files, garbage and p99 level off, and the live files' bytes peak and fall again. Threads vary between 85 and 153.
**The file count and the manifests had slowed but not clearly stopped**: they grew by 2 to 4% in the last 30 minutes. At five
times the write rate, an earlier version kept them within a band for 45 minutes ([journal](endurance.md#why-files-and-bytes-grew)).

## Two hours of the sale's mix

`bench run workloads/flash-sale-endurance.json`, with `tools/sample_resources.py` beside it. One run on an 8-core virtual machine, at `19f05bf` plus one change, **which
is older than the final code**. It wrote 41,108 rows/s while the tables grew from 100M to 127M rows. Each of two nodes owned 3.5 to 5.5 GiB of files against a memory limit
of 2.5 GiB, and a file in memory held the machine's available memory near 3.5 GiB.

All 2,813,755 answers were right. Write amplification was 3.3, and the bucket peaked at 1.35 times the live data. **The run failed the range scan limit of 100 ms**, with a
p99 of 122 ms for the orders and 164 ms for the stock.

Each cell is the highest sample, or the highest window of five minutes.

| Minutes | 5 to 20 | 20 to 40 | 40 to 60 | 60 to 80 | 80 to 100 | 100 to 120 |
|---|---|---|---|---|---|---|
| Node: resident memory with mapped files, MiB | 4,787 | 3,606 | 3,707 | 3,628 | 3,638 | 3,637 |
| Node: anonymous memory, MiB | 394 | 400 | 415 | 417 | 416 | 434 |
| Node: threads | 123 | 193 | 142 | 134 | 261 | 229 |
| Node: open files | 263 | 283 | 275 | 276 | 379 | 375 |
| Executor: resident memory, MiB | 1,690 | 1,526 | 1,545 | 1,459 | 1,583 | 1,463 |
| Live files | 706 | 861 | 902 | 901 | 1,008 | 1,051 |
| Live files, MiB | 8,047 | 9,310 | 9,898 | 9,316 | 10,407 | 10,941 |
| All 44 manifests, KiB | 725 | 647 | 681 | 734 | 692 | 766 |
| WAL, MiB | 75 | 74 | 74 | 73 | 74 | 74 |
| Write p99, ms | 72 | 82 | 76 | 77 | 83 | 79 |
| Lookup p99, ms | 18 | 34 | 27 | 26 | 35 | 63 |
| Range scan p99, ms | 108 | 185 | 130 | 120 | 141 | 317 |

Resident memory, manifests, the log and write p99 level off. **The file count and query p99 were not shown to.** The files rose with the data, and numbered 948 at the end. In the last
40 minutes the caches had filled the disk, which probably explains the higher p99, threads and open files. The nodes had at most 65 threads once the load had ended.
