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
