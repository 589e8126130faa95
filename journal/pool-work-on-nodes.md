# Pool-related work on a node, and stored bytes

## Problem

Offloading is worth less if the node pays for it. The target is that jobs, output checks, downloads and installs take under
a tenth of the CPU that the merges take, and they took about a fifth. Separately, the bucket peaked at 2.05 to 2.22 times
the live data in the flash sale, against a target of 2.

## Method

`flash-sale.json` at multiplier 1, with smaller heaps and no CPU pinning, on one 8-core AMD EPYC virtual machine. That machine is
saturated, so the runs miss the latency limits; no answer was wrong. async-profiler sampled all six nodes for 80 s of the
sale, or 19 million rows, and stacks were assigned to the parts below by their frames. Each column is one run.

| CPU-seconds | Before | Runs planned every 5 s | And not after a flush; files overwritten |
|---|---|---|---|
| Downloads: receive, checksum, write, map, delete | 6.4 | 6.4 | 4.2 |
| Preparing outputs: visibility, key pages, column pages | 1.7 | 1.8 | 1.5 |
| Planning | 1.4 | 1.0 | 0.9 |
| Job protocol and manifest edits | 1.0 | 1.1 | 1.0 |
| HEAD requests | 0.8 | 0.8 | 0.6 |
| Swap and collection | 0.6 | 0.4 | 0.4 |
| **Sum** | **11.8** | **11.5** | **8.6** |
| All of the nodes | 339 | 346 | 350 |
| All of the executors | 65 | 62 | 45 |

The work fell by a quarter, but the executors of the last run had a faster merge, so the ratio stayed at 18 to 19%. **The
target is missed.**

## Roofline

A node must have a copy of each output to read it at local speed. On the idle machine, receiving and checksumming takes
0.37 ns a byte, and creating, mapping and deleting a cache file 0.55 ns, or 0.96 ns in memory that the machine has not
touched yet. Overwriting an existing file takes 0.17 ns, which led to `SpareFiles`. For about 2.3 GB of outputs, the floor is
1.2 s, and decoding their keys and sequences adds 1.5 s: 6% of the executors' time before any job or request. Under load,
downloads take three times their floor. The ratio worsens with every gain of the merge kernel.

Not built:

- **Skipping HEAD for outputs that are downloaded** would save 0.6 s, but the owner would accept a result before it knows
  that the outputs exist.
- **Keeping young outputs on the heap** would save only the write, which is now 1.7 s, and would move every output through the
  old generation.
- **Downloading on first use** saves nothing here, where every file is read, and makes the first queries after an install slow.

## Stored bytes

The report's time series now has the storage samples. The ratio peaks in the first minute of the sale, when only about 680 MiB
are live, and falls as the data grows. Manifests hold at most 1.3 times the live data, and the rest is mostly the WAL, which
every node retained up to 96 MiB: 0.85 times the live data for six nodes. At multiplier 1 the limit of 1,000 slots comes
first, and the three runs peaked at 1.68, 1.87 and 1.69.

Replaced files are deleted within a second of their last pin, which we estimate at 0.1 times the live data. Deleting four times
as often was rejected: one batch delete a second already takes 0.6% of a node's CPU. [write-latency.md](write-latency.md#flash-sale-results-as-published-at-d327972) has the peak at
the highest rate.

## With key indexes and the block cache

The workload is a third of `flash-sale-large.json` at multiplier 6: one node, 50M rows and 238,000 rows/s, with all roles on one
8-core virtual machine. async-profiler sampled the node for 120 s of the sale. Key searches are not counted, even when an install
starts them, because every write needs one. No answer was wrong. Each column is one run.

| CPU-seconds | Whole outputs, two runs | Indexes only, columns on demand | Columns written with direct I/O |
|---|---|---|---|
| Receiving | 4.2, 4.1 | 10.6 | 4.5 |
| Writing to the cache | 4.8, 4.7 | 2.4 | 5.9 |
| Installs, and decoding the pages that queries had cached | 2.4, 2.3 | 2.3 | 4.7 |
| Visibility checkpoints | 0.7, 0.6 | 0.6 | 0.8 |
| Jobs, collection and HEAD requests | 1.1, 1.1 | 1.1 | 1.2 |
| **Sum** | **13.1, 12.7** | **16.9** | **17.1** |
| Executors | 38.3, 34.8 | 34.4 | 37.7 |
| **Ratio** | **34%, 37%** | **49%** | **45%** |
| The whole node | 199, 197 | 201 | 229 |
| Lookup p99, ms | 12.5, 12.8 | 33.7 | 18.0 |
| Range scan p99, ms | 18.7, 18.4 | 46.6 | 42.9 |

**The target of a tenth is missed, and both alternatives are worse.** Neither was kept.

- **Indexes only** made `BlockCache.shouldLoadColumns` false and stopped the warm-up of columns. We expected it to remove
  most of the transfers. The bytes that all roles read fell by only 17%, because queries read many blocks anyway, and they now
  arrived in small requests.
- **Direct I/O** for every column block of an install avoided the page allocations, but spent more in the disk driver, and
  installs and queries then read from the disk.

Of the writes, 2.8 s is the kernel's first touch of new page cache memory, which this virtual machine makes slow, while the data grows.
Without it the ratio would be about 28%. The rows from installs down add up to 11% by themselves, so even free transfers would not
meet the target: the executors spend only 1.3 µs on an ingested row, for 2.6 merges of it. The same work is 6.5% of the node's own CPU time.
