# The blob server's disk under a full sale

**Problem.** At multiplier 13 of `flash-sale-large.json` the disk was 82% busy, with 655 MB/s of writes and 454 of reads. Every 35 to 40 s it slowed down for 10 to 15 s.
Log PUTs then took 100 to 400 ms, flushes and the uploads of delta merges 400 ms, and nodes refused writes.

## The disk

A C program with direct I/O, on a virtual disk of the same kind. It serves one request at a time, and its speed drifts by a factor of two with the host's load.

| Request | Disk time, ms a MiB | A concurrent write and sync of 4 KiB, mean ms |
|---|---|---|
| None | | 0.24 |
| Write, new or existing blocks | 0.7 to 1.6 | 0.7 to 3.1 |
| Read | 0.5 to 1.3 | 0.6 to 0.9 |
| Unlink of 32 MiB, which discards it | 0.2 | 4.3 to 5.9, at most 11 |
| The same, truncated in steps of 4 MiB | 0.25 | 1.8, at most 2.9 |

So a read costs two thirds of a write, and a log PUT waits at least four times for everything in the queue: to write and sync its body, and then its Raft entry. The old limiter
let every transfer run once it had waited for 20 ms, so in a slow period nine were in flight, in no order.

The slow periods' cycle of 35 s suggests the host's own writeback, but **that is not shown**. On this other host, overwriting 1 GB, replacing 4 GB and overwriting 14 GB at 650 MB/s had no such cycle
in 50 to 75 s each. At full size, discards did not coincide with the slow seconds.

## Changes

The [trace of a sale](store-bytes.md) was replayed against one server on three cores, with 2.6 times its sizes: about multiplier 13, with burstier merges. Each row is one run of 25 s, in this order. Other programs used the
disk and the host, but steal was under 0.03 cores. Latencies are mean / p99 in ms, with 20 added. *Late* requests failed, nearly all because they came after the trace's deletion of their file.

| Server | Disk reads, MB/s | Disk busy | Cores | Log PUT | File up to 8 MiB | Read of a larger file | Late |
|---|---|---|---|---|---|---|---|
| Priorities and page cache | 1 | 47% | 1.43 | 27 / 67 | 47 / 240 | 26 / 66 | 5 |
| Before | 373 | 70% | 1.38 | Not recorded | | | 4,151 |
| Both, and two event loops of each kind: not kept | 1 | 67% | 1.97 | 37 / 142 | 76 / 500 | 30 / 87 | 141 |
| Priorities alone | 469 | 87% | 1.56 | 44 / 98 | 66 / 213 | 44 / 259 | 1,461 |
| Before | 274 | 86% | 1.59 | 36 / 114 | 105 / 753 | 271 / 1,301 | 9,927 |
| Both | 1 | 60% | 1.62 | 30 / 79 | 58 / 228 | 28 / 81 | 135 |
| Both, and deletion in steps | 0 | 55% | 1.27 | 45 / 685 | 85 / 993 | 25 / 60 | 894 |
| Both | 0 | 55% | 1.52 | 27 / 62 | 51 / 241 | 27 / 77 | 0 |

- **Priorities** replace two limiters with one queue in which smaller bodies go first. The size is the only signal, so clients send nothing that Amazon S3 would ignore. Alone they cut the small files' tail, but cannot create capacity.
- **The page cache** was [tried before and reverted](blob-data-path.md#third-pass-uploads-that-queue), in a run that the kernel's writeback of the block caches also stalled. Now each write is sent to the disk at once, and only the receiving
  server caches. It gains nothing on a machine without free memory.
- **Deletion in steps** rests on the first table. Its one replay had a stall of a second, in which the server deleted nothing, while the disk wrote about 2 GB more than in the others.
- **Lookups without a log entry** took a single server's HEAD from 26.7 / 40 to 21.1 / 24 ms. Several servers still need the entry, which proves that the leader is current.

Three servers on the same cores, with 1.2 times the sizes, one run each: a log PUT took 36 / 90 ms before and 33 / 73 after, and a small file 105 / 899 and 96 / 548. They used 2.37 and 2.27 cores.

## At full size

One run each at multiplier 13, with different seeds and fresh machines of 32 cores. The second has the page cache, the priorities, the lookups, [smaller base files](store-bytes.md), and other changes of the nodes.

| | Refusals | Worst p99 of write / lookup, ms | Disk: MB/s written, read; busy | Peak disk use, GB | Flush; upload, mean ms | Executor CPU-s per million rows |
|---|---|---|---|---|---|---|
| Before | 8,651 | 1,541 / 65 | 655, 454; 82% | 43.7 | 229; 195 | 2.10 |
| After | 0 | 299 / 37 | 608, 1; 53% | 30.5 | 114; 46 | 2.20 |

**It still failed the write limit of 250 ms**, only in the slow periods. About 110 MB/s of its writes were the block caches'.

## Fewer bytes in the queue

Up to 9 MiB could still be ahead of each of a log PUT's requests: three chunks, and 2 MiB of each node's cache. Pieces of 256 KiB and batches of 512 KiB make that 2.25 MiB. Pausing the caches instead
would take them to the kernel's threshold within one slow period. The replay has no block cache, so only the pieces were timed, alternately. The client does the same work in each run, so its cores show the host's speed.

| Pieces | Client's cores; steal | Log PUT | File up to 8 MiB | Larger file |
|---|---|---|---|---|
| 256 KiB | 1.86; 0.06 | 34 / 88 | 110 / 416 | 709 / 3,508 |
| 1 MiB | 1.58; 0 | 31 / 78 | 68 / 240 | 354 / 1,985 |
| 256 KiB | 1.54; 0 | 30 / 75 | 78 / 443 | 427 / 3,265 |
| 1 MiB | 1.89; 1.73 | 56 / 170 | 160 / 771 | 610 / 3,095 |

**The gain is within the noise**, and files may pay a seventh more. It is kept because the sale fails on the log's latency, while its backlog has room.

## Not built

| Option | Reason |
|---|---|
| A better eviction order for `--cache-bytes` | Simulated on the trace, the best of six raised the hit rate from 44% to 48%. Even 1,000 MiB reached only 72% |
| Refusing a hedge before it is stored | Hedges are 0.3% of the written bytes |
| Less CPU a byte | The server's profile is flat, with 9% in CRC32C, and it uses half of its cores. The client and the cache's writer take about 10% of a node's CPU, much of it in the kernel |
| Tiers of 8 or 10 runs | Simulated for the sale's three tables, the write amplification falls from 3.14, 3.48 and 2.83 to 2.77, 3.43 and 2.70, or to 2.64, 3.33 and 2.41. But a range has 1 to 5 more runs, which every write and scan probes, and the nodes' cores are the next limit |
| A dead-row ratio of 0.8 | Simulated: 13% fewer merged rows, and up to 11% more space, of which the sale has none to spare |

A kernel also writes back a file whose first dirty page is older than `vm.dirty_expire_centisecs`. That is 30 s by default and was 600 s on these machines, so a block cache that shares a blob server's disk may stall it more often than measured here.
