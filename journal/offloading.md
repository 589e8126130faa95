# What offloading buys

## Problem

The product exists to take merges off the storage nodes, and no run had compared that with leaving them there.

## Method

Nodes cannot merge, so the comparison moves the executors' processes onto the node's CPUs. They still read and write through the
store. A node that merged by itself would also save the download of the outputs, which is about a quarter of the
[merges' CPU time](pool-work-on-nodes.md#with-key-indexes-and-the-block-cache), so this comparison favors the pool.

The workload is a third of `flash-sale-large.json`: one node with 50M rows, on CPUs 0 to 3 of an 8-core virtual machine. After 150 s of
warm-up, `taskset` moved the two executors between CPUs 4 and 5 and the node's CPUs every 60 s. The generator and the blob server had CPUs 5 to 7.
All 207,449 answers were right, and write amplification was 2.8.

## Result

Cells are the three windows in order. The latencies are p99 in ms, of the UUID table.

| Rows/s | Merges | Node, cores | Merges, cores | Write | Lookup | Range scan |
|---|---|---|---|---|---|---|
| 315,000 | On other CPUs | 1.98, 1.93, 1.94 | 0.35, 0.54, 0.36 | 72, 74, 67 | 16, 16, 15 | 21, 22, 21 |
| 315,000 | On the node's | 1.92, 1.85, 1.87 | 0.37, 0.30, 0.40 | 74, 70, 73 | 23, 21, 25 | 30, 25, 28 |
| 40,000 | On other CPUs | 0.67, 0.65, 0.70 | 0.07, 0.04, 0.07 | 41, 45, 52 | 5.9, 5.8, 7.1 | 7.2, 7.2, 9.0 |
| 40,000 | On the node's | 0.68, 0.66, 0.58 | 0.04, 0.06, 0.05 | 44, 44, 45 | 6.0, 5.6, 5.7 | 8.7, 8.1, 7.8 |

At the design rate of 40,000 rows/s, offloading buys nothing that this test can measure: the merges take 0.06 cores. At eight times that rate they
are a sixth of the CPU time of node and merges together, and moving them away lowers the lookup p99 by a third and the range scan p99 by a quarter. Writes do not change.

The node had idle CPUs in both cases, and its highest rate was not searched. The merges' memory, up to 512 MiB a slot, stayed outside the node's limit.
