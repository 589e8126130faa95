# The merge kernel

## Problem

An executor should merge at three, then five, times the per-core rate of ClickHouse and DuckDB, in 512 MiB a slot whatever
the job's size, and write standard Parquet. ClickHouse takes 550 to 1,200 ns an input row on the four cases of `peers/`.

## Design

**Windows planned from the page index.** All columns of a base file share page boundaries, and the file index has each
page's first key. `WindowLoader` takes pages in key order until it has 60,000 rows, which fixes a key range without
decoding anything. A file is opened only when the merge reaches its first key, so the files of one run cost memory one at
a time. Checkpoints, split keys and partitions are just window boundaries.

**Sort, don't merge.** A window's keys are radix sorted (`KeySorter`), or ranked in a bitmap if they are dense integers
(`DenseKeySelector`). A heap costs an unpredictable branch per level per row; a radix sort costs the same for 2 inputs or
200, and the same code sorts deltas. No heap version was built, so this is reasoning, not a measurement.

**One long per value.** Integers, dictionary codes and (start, length) slices of strings all pass through one decode,
gather and encode loop, one column at a time, in one reused buffer.

**Deltas become temporary runs** of 60,000 to 250,000 rows: uncompressed base files, spilled to disk beyond 96 MiB. This costs a
second pass over every delta row, but leaves one kind of input and bounds memory. A hidden column counts the versions
behind each row, so that checkpoint counters stay exact. Decoding all deltas in memory would need 6 GB at ten times `deltas`.
A job of deltas alone that fits one run skips the second pass.

## First changes, one at a time

The machine was shared with a load average of 10 to 120 on 32 virtual CPUs, and one build varied by a factor of two between
runs. The figures are therefore ns per input row of the affected methods in a CPU profile (async-profiler), on `runs`
unless stated, each from one series. Differences under about 5 ns are within the noise.

| Change | Before | After |
|---|---|---|
| First working version, whole merge thread | | 298 |
| Transparent huge pages, whole thread (one run each) | 298 | 266 |
| Huffman coding without match finding ([page-compression.md](page-compression.md)) | 99 | 32-36 |
| Keep values dense. Map NULL rows to value indexes once per NULL pattern, instead of spreading and compacting every column | 47 | 8 |
| Look up a whole input dictionary in batches, and build the output dictionary without hashing | 63 | 21 |
| Unpack 2 or 4 values per load | 14 | 6-9 |
| Pack 2 or 4 values per store | 7 | 5-7 |
| Find the range of a block's deltas in a loop of its own, which C2 vectorizes | 8-11 | 4 |
| String keys: sort only the bits that vary, and compare pairs directly (`string-key`) | 66 | 36 |
| A cheaper Bloom hash for composite keys (`string-key`) | 24 | 14-17 |
| Decode pages in place instead of copying them | 5-11 | 3-5 |
| Row groups of 850,000 rows instead of 400,000: building output dictionaries | 6-7 | 4 |
| Bitmap ranks for dense keys | 14 | 4 |
| Key columns without Huffman coding (`string-key`, whole process) | 295-325 | 260 |
| `InlineSmallCode=800`, `FreqInlineSize=120`: seconds of C2 compilation, with no measurable change in peak speed | 11.9 | 6.4 |

## What did not work

- **The first estimate was three times too low** (90 ns a row). It assumed one cycle per value and warm caches. Here a
  core shares its L2 cache with a busy sibling thread, and a loop over packed values takes about 1 ns a value.
- **Computing deltas twice** to keep a store out of the min/max loop changed nothing (8 to 9 ns). The reduction vectorized
  only once it read a plain array.
- **Windows of 14,000 or 28,000 rows**, to fit L2, were not measurably faster.
- **Delta runs of 45,000 to 120,000 rows** made the random gather cheaper and the dictionaries as much more expensive, because each
  run has its own. They also need more memory in the second pass.
- **Bitmap ranks gain nothing on the first pass over `deltas`** (33 against 34 ns): the bitmap is sparse and misses the cache.
- **24 MiB of read-ahead instead of 64** doubled the requests and gained nothing.
- **"Garbage collection" took up to 37 ns a row** with a large heap. It was the first touch of fresh pages in a VM, during
  promotion. With a heap of fixed size that has been touched once it is 6 to 13 ns, so `bench merge` starts with such a heap.
  G1 with 1 MiB regions, `MaxTenuringThreshold=0`, `UseAVX=2` and more loop unrolling gave no gain.

## Second series of changes

The same build varied between 250 and 530 ns a row on `string-key`, so single runs decided nothing. What worked was loading
each build in its own class loader of one JVM, alternating 41 merges of a quarter-size case, and taking the median of the
paired ratios of thread CPU time. The table has those ratios to the starting build.

| Cumulative changes | `runs` | `string-key` | `deltas` |
|---|---|---|---|
| Vector kernels; temporary runs keep the job's dictionary codes | 0.90 | | |
| Data pages in reused blocks instead of growing arrays; the last key page decoded in steps | | 0.86 | |
| Key ties compared in batches; strings loaded into the cache before hashing and comparing | 0.84 | 0.81 | 0.80 |
| Runs of 60,000 rows in a job of a million | | | 0.74 |

- **Vector kernels by themselves**, in ns a value for 21 bits in L1: unpacking 0.58 to 0.19, running sums 0.28 to 0.24,
  deltas 0.73 to 0.12, packing 0.60 to 0.20. `bench merge` on `runs` with and without the module, alternately: 202, 209 and
  205 against 251, 297 and 225 ns a row. The price is about 3.5 more CPU-seconds in a new JVM's first merge.
- **Ties.** Comparing two versions of a string key one pair at a time waited for two dependent cache misses each.
- **Small runs** matter more with real delta files. With 50-row blocks of `order-lines`, runs of 60,000 rows took 0.83 of the
  time of runs of 250,000. In a job of 4 million rows in large blocks they gained nothing, so the size follows the job.
- Text, Bloom filters and page sizes are in [page-compression.md](page-compression.md).

What did not work:

- **The vector kernels gained less than their loops promised.** In a merge, unpacking takes 5 ns a row where L1 speed would give
  2.5, presumably waiting for the stores to the window's buffer.
- **Windows sized for L2**, tried again: 30,000 rows gave 0.86 against 0.84 on `runs` and 0.78 against 0.81 on `string-key`, and
  15,000 gave 0.91 and 0.87. Every window visits every column of every input, and ends a page.
- **16 MiB of read-ahead** changed the merge thread's time by at most 0.02.
- **Smaller runs left `base` 56 to 62% busy at 20 ms of latency.** Its 14 local runs each took a share of the read-ahead budget,
  which left the one remote file 16 ms of data. Counting only remote inputs gave 66, 90 and 85%, alternately with the old code on a
  fully loaded machine. The other figures predate this change.

## Third series of changes

A review of `format` and `merge` came first and found no wrong result. Builds then ran as separate JVMs that take turns on one CPU,
9 to 15 merges of a full case each. The table has the median of the paired ratios of process CPU time, so it includes the collector.
Two identical builds differed by up to 0.04, and one build varied between 112 and 270 ns a row on `runs` within an hour.

| Change, by itself | `runs` | `base` | `deltas` | `string-key` |
|---|---|---|---|---|
| Own Huffman encoder ([page-compression.md](page-compression.md)) | 0.92 | 0.98 | 0.98 | |
| Pooled arrays for reads, page blocks, runs and finished files | 0.98 | 0.96 | 0.96 | 0.93 |
| Eight Huffman codes for each store | 0.91 | 0.96 | 1.03 | |
| Level -1 where it is as small; page blocks of up to 256 KiB; sequences gathered in a loop of their own (together) | 0.96 | 0.91 | 0.91 | 0.98 |
| **All changes** | **0.86** | **0.86** | **0.86** | **0.89** |
| All but the prefetching below, in a heap of 384 MiB | 0.78 | 0.84 | 0.77 | 0.79 |

The product of the rows is lower than the total, so some rows were lucky. Three changes show only in profiles or on other tables:

- Copying a page of strings under 64 bytes with one store each instead of two took that loop from 5.1 to 2.2 ns a row on `runs`.
- Expanding 7-bit text with vectors gave 0.99 on `order-lines` with 50-row blocks.
- There, reading one column of each block waited for a chain of cache misses. Touching 32 blocks before decoding them gave 0.97.

The pool holds soft references, so an idle executor keeps no memory that the collector needs, and no second limit has to agree with the
heap's. The merge tests overwrite every buffer on release, which turns a late read into a wrong result.

What did not work:

- **ZGC and Shenandoah**, on the guess that they would not copy read-ahead that dies in order: 0.99 to 1.05 and 1.04 to 1.09 of the
  parallel collector's time.
- **Windows of 30,000 and 15,000 rows**, a third time: 0.99 to 1.11, and 1.01 to 1.14.
- **Runs of 125,000 instead of 250,000 rows** at ten times `deltas`: 1.17, in one series of five pairs. Every window visits every column of every run.

Two causes of the spread between rounds are outside the merge. The VM returns free pages to its host, so writing the output to the page cache took
between 7 and 48 ns a row in profiles, most of the excess in first touches. The peers write to the page cache too; an executor does not. And the
comparison with all 24 peer configurations ran Mergepool once, up to 20 minutes before the peer that it was compared with.
`compare_with_peers.py` now repeats it before every sixth peer.

**The 64% of `long-string` at 20 ms was mostly not an idle CPU.** The benchmark pins the process to one CPU, and the threads that
serve the delayed requests take that CPU for their copies. The merge thread's share fell further as it got faster, while the CPU
stayed 83 to 95% busy. `bench merge` now reports both. Nothing in the overlap changed, and with a second CPU the merge thread still waits for
29 to 43% of the time: a job of 0.3 s has three round trips that nothing can overlap, and its copies take about as long as its merging.

## Small jobs in a flash sale

An executor took 1.7 CPU-seconds per million ingested rows, where the kernel's rate would give 0.5. The profile below is of two nodes
and one executor on 8 virtual CPUs, with about 150,000 rows/s for 100 s, in jobs of about 40,000 rows.

| Threads | CPU-seconds since the JVM started |
|---|---|
| JIT compilers (C2, C1) | 8.5, 3.5 |
| Merges | 8.9 |
| S3 requests | 3.4 |
| gRPC, the event loop and store probes | 2.9 |
| Start-up and warm-up | 2.2 |
| Garbage collection | 0.6 |

So two fifths is compilation, which a process pays once, and under a third is merging. Most jobs are deltas alone, and
they went through a temporary run although they fit one window. They now go straight to their output files. All key ranges are written
at once, so each column is decoded once, and each range still gets its checkpoint: the first version had a single one and failed two
simulation tests of resumption.

The whole series gained little here. With 110,000 rows/s and the executor on one CPU, alternating the same commit with and without it:

| VM | Executor CPU-seconds per million rows, without | With |
|---|---|---|
| First | 1.63, 1.62 | 1.58, 1.61 |
| Second | 1.88, 1.92 | 1.84, 1.78 |

That is 3%. In profiles the merge threads took about a tenth less relative to the gRPC threads, and the new vector loops added compilation.

Compiling less moved the cost instead of removing it, because code waits in the slow profiling tier. One run each, against a run with
the defaults on the same VM, where such runs differ by about 10%:

| JVM options | C2 | Merges | Total per million rows |
|---|---|---|---|
| C2 only for the codec, cryptography and arrays (compiler directives) | 8.5 to 5.2 | 8.9 to 8.9 | 0.94 |
| All thresholds times 5 | 8.7 to 5.3 | 8.0 to 10.6 | 1.10 |
| All thresholds times 20 | 9.2 to 3.2 | 10.1 to 14.7 | 1.12 |
| C2 thresholds times 20 | 8.6 to 3.8 | 8.9 to 10.9 | 0.95 |
| The same, but times 2 for `format` and `merge` | 8.6 to 4.5 | 8.9 to 9.3 | 0.95 |

None was kept. The gain is within the noise of a two-minute process, and an executor that runs for hours would only lose by it.

## Results by series

Ratios to the fastest peer, each the median of three to five alternating rounds;
[docs/internals/merge-speed.md](../docs/internals/merge-speed.md) has the last series in full.

| Series | `deltas` | `runs` | `base` | `string-key` | `long-string` | `inventory` |
|---|---|---|---|---|---|---|
| Seed 47, key columns with Huffman coding | 3.08 | 3.92 | 3.05 | 2.49 | | |
| Seed 59, without (the last two: one round) | 3.25 | 3.25 | 3.20 | 3.95 | 0.8 | 2.0 |
| Seed 71, after the second series of changes | 3.36 | 4.26 | 3.08 | 3.05 | 4.31 | 3.22 |
| Seeds 273 to 278, after the third series: the median of six machines (the last two: three) | 3.96 | 4.61 | 3.90 | 4.05 | 6.04 | 3.75 |

The host moves these ratios as much as the code does. Between seeds 59 and 71 the paired measurements show 16 to 26% less
time, yet two ratios fell: ClickHouse went from 1.46M to 1.75M on `base` and from 0.81M to 1.05M on `string-key`. Between two
profiles of one build, one on a busier host, Huffman coding took 1.3 times as long and the loops that miss the cache up to
3 times, so a busy host probably costs this kernel more than an engine that mostly computes. No series ran on an idle host.
The last series rose by 8 to 33% where the paired measurements explain 12 to 17%. Three times now holds in 106 of 108 single comparisons. Five
times holds for 3 of the 24 medians by machine and case.

## Roofline

Five times the fastest peer is about 154 ns a row on `runs`, 144 on `base`, 206 on `string-key` and 202 on `deltas`. The medians are 164, 181,
255 and 260. The profile of `runs`, scaled to 130 ns and taken before eight Huffman codes shared a store:

| Work | ns a row | Limit |
|---|---|---|
| Dictionaries of 4 columns | 18 | Cache misses on 50,000 `sku` entries |
| Reading 42 and writing 33 bytes through the page cache | 17 | Kernel copies and page allocation |
| Zstandard: 29 bytes decoded, and dictionary pages | 15 | The library's Huffman speed. Without it the output is 1.4 times DuckDB's |
| Huffman coding of 23 bytes | 14, now about 8 | One dependent store for every eight characters |
| Copying pages, assembling the file, and checksums | 13 | Memory bandwidth |
| Gathering values, NULLs and strings | 13 | L2 bandwidth |
| Unpacking, delta coding and packing | 10 | Stores to L2 |
| Keys | 5 | |
| Bloom filter | 4 | One cache miss a key |
| Garbage collection | Under 1 | |
| Smaller items | 20 | |

Five times needs another 6% on `runs` and about 20% on the others, and no item is more than a seventh of the total. `base` writes nearly every
row that it reads. `string-key` moves twice the bytes, about 50 ns in copies, and sorts and hashes 36-byte keys for another 45. `deltas` passes
over every row twice and reorders it at random once, which takes 25 ns. What remains to try, with estimates from the profiles:

- Columns of 32 bits where the values fit, which would halve the cache footprint of every gather. It doubles the codec's loops.
- Uploading a file as a list of buffers instead of assembling it: 2%.
- Copying runs of consecutive rows instead of gathering them: 3% on `base`.
- A limit on the idle arrays in the pool. In a heap of 384 MiB, a large `runs` job spends a fifth of its time outside the merge thread,
  presumably in collections of a heap that idle arrays have filled. That is most of its 1.2 times the cost per row.
- Copying pages that no other input overlaps. The four cases have none, and the merge policy leaves such files out of jobs.

## Merge results, as published at d327972

One executor slot merges 2.9 to 7.1 million rows per CPU-second on the four reference cases. That is 3.9 to 4.6 times the
fastest ClickHouse or DuckDB configuration by the median of six machines, and at least 3.6 times on each machine. Of 108 single
comparisons, two fell below 3, to 2.1 and 2.8. On five other tables it is 3.3 to 8.7 times.

The figures are from AMD EPYC virtual machines with 4 virtual CPUs and AVX-512 on busy shared hosts, with Temurin 25. Four
cases ran at once, each pinned to its own CPU. Mergepool's rounds on one machine differ by up to 2.7 times.

### Reference cases

Each machine had its own seed, and every output was verified. Rates are million input rows per CPU-second, and a cell has one
median for each of three machines.

Five alternating rounds against the fastest known configurations (`--rounds 5`, seeds 276 to 278). The worst round compares
Mergepool with the fastest peer of that round.

| Case | Mergepool | ClickHouse 26.7, LZ4 | DuckDB 1.5.1, Snappy | Ratio | Worst round |
|---|---|---|---|---|---|
| `deltas` | 4.21, 3.85, 3.48 | 0.86, 0.94, 0.86 | 1.01, 0.99, 0.92 | 4.15, 3.88, 3.77 | 3.04 |
| `runs` | 6.11, 6.96, 5.63 | 1.56, 1.30, 1.03 | 1.07, 1.01, 0.95 | 3.92, 5.37, 5.47 | 3.19 |
| `base` | 5.87, 5.27, 5.53 | 1.60, 1.38, 1.39 | 1.17, 0.96, 1.11 | 3.66, 3.83, 3.97 | 2.13 |
| `string-key` | 3.92, 4.04, 3.42 | 0.97, 1.11, 0.85 | 0.76, 0.66, 0.68 | 4.06, 3.64, 4.04 | 3.07 |

One round of all 24 configurations on each of three other machines (`--peers '' --rounds 1 --repetitions 2`, seeds 273 to 275).
It takes about half an hour, and Mergepool runs before every sixth peer. The worst run compares the slowest of those four runs with
the fastest peer.

| Case | Mergepool | Fastest of 24 | Ratio | Worst run | Output, MB | Size over DuckDB's smallest Snappy output |
|---|---|---|---|---|---|---|
| `deltas` | 2.92, 4.82, 4.98 | 0.73, 1.23, 1.11 | 4.01, 3.91, 4.47 | 3.21 | 110 | 1.03 to 1.06 |
| `runs` | 4.82, 6.43, 6.13 | 1.02, 1.42, 1.49 | 4.70, 4.51, 4.10 | 3.39 | 261 | 1.03 to 1.06 |
| `base` | 4.82, 7.10, 6.48 | 1.31, 1.29, 1.54 | 3.67, 5.49, 4.20 | 2.81 | 322 | 1.03 to 1.06 |
| `string-key` | 3.90, 4.23, 5.14 | 0.80, 1.06, 1.26 | 4.86, 3.99, 4.08 | 3.24 | 260 | 1.05 to 1.06 |

ClickHouse with LZ4 was the fastest in 11 of those 12. Only Mergepool's output has an index of every key.

### Other tables

Three alternating rounds against ClickHouse's LZ4 merges and DuckDB's `sort-lead`, with one median for each machine that ran the case.

| Case | Mergepool | Fastest peer | Ratio | Worst round | Size over DuckDB's Snappy |
|---|---|---|---|---|---|
| `narrow` | 38.1, 47.1 | 8.01, 5.39 | 4.76, 8.72 | 4.54 | 1.02 |
| `wide` | 1.28 | 0.28 | 4.65 | 4.65 | 1.09 |
| `long-string` | 1.38, 1.14, 1.25 | 0.23, 0.20, 0.19 | 6.04, 5.59, 6.56 | 4.39 | 0.88 |
| `inventory` | 7.55, 8.16, 5.41 | 2.01, 1.94, 1.61 | 3.75, 4.20, 3.36 | 2.79 | 1.02 |
| `order-lines` | 3.48, 6.06 | 1.05, 1.81 | 3.32, 3.35 | 2.55 | 1.03 |

`long-string` copies values that an earlier merge compressed. Their first merge, from delta files, spends about 5 ns a byte
on compression. With the 50-row blocks that nodes write (`--delta-block-rows 50`), `order-lines` merges about 3 million
rows per CPU-second.

A running executor costs more than these rates suggest. In its first two minutes of a flash sale, two fifths of its CPU time is
JIT compilation, about a fifth is S3 and gRPC requests, and under a third is merging. performance.md has the total.

### Memory and job size

On one machine with 8 virtual CPUs, with seed 173 and `MERGEPOOL_JAVA_OPTIONS="-Xms384m -Xmx384m -Xmn80m"`, on inputs converted by an
earlier run (`--converted-directory`). Ten times the size is `generate_merge_input.py --rows`, and those outputs were verified. Each
ratio is the median of nine pairs of merges, one of each size, on one CPU.

| Case | CPU time per row at ten times the size, two series | Peak resident memory of the process |
|---|---|---|
| `deltas` | 1.11, 1.07 times | 498 MiB |
| `runs` | 1.23, 1.19 times | 503 MiB |
| `long-string` | Not measured | 497 MiB at its normal size |

With the default heap, one series gave 1.35 for `deltas` and 1.17 for `runs`. A large `deltas` job has larger sorted runs, and nearly
all go through the spill file. In the small heap, threads other than the merge's, such as the collector, take a fifth of a large
`runs` job's time and a twentieth of a normal one's.

### Store latency

With a simulated latency (`--store-latency-ms 20`) and the default heap, on that machine: the range of three medians of nine runs. The
threads that serve reads and writes share the slot's one CPU, so the first column shows whether the CPU waits for the store.

| Case | CPU busy (`process_busy_fraction`) | Worst run | Merge thread alone (`busy_fraction`) |
|---|---|---|---|
| `deltas` | 96 to 97% | 95% | 74 to 84% |
| `runs` | 95 to 96% | 93% | 76 to 79% |
| `base` | 94 to 96% | 92% | 75 to 81% |
| `string-key` | 95 to 96% | 93% | 73 to 75% |
| `long-string` | 86 to 90% | 80% | 49 to 55% |

The `long-string` job lasts under half a second and mostly copies bytes. With a second CPU for the store's threads, its merge thread is 57 to 71% busy.

## With the key index

Two series of three alternating rounds, with seeds 601 and 603, on one 8-core virtual machine that ran four cases at once. Every output was
verified. The cells are the ratio to the fastest peer.

| | `deltas` | `runs` | `base` | `string-key` | `order-lines` | `inventory` | `narrow` | `wide` | `long-string` |
|---|---|---|---|---|---|---|---|---|---|
| Medians | 3.48, 3.64 | 4.67, 4.94 | 4.73, 4.80 | 3.74, 3.47 | 3.99, 3.00 | 6.32, 3.16 | 7.74, 9.54 | 4.93, 5.77 | 6.43, 5.45 |
| Worst round | 2.67 | 3.64 | 2.91 | 2.96 | 2.32 | 2.83 | 6.75 | 3.89 | 4.12 |

Three times holds for every median, and five times for none of the four reference cases. Nothing new was tried for it. At ten times the size, the
median time per row was 1.13 times for `deltas` and 1.00 times for `runs`, in three pairs each. The input generator ran out of memory for `string-key`.
