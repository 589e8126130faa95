# Where the sale's time goes at full size

## Question

One tenant on 48 machines takes 1.23M of the 1.92M rows/s that it needs. Which step does a write wait in, which machines finish last,
and how far does the rate rise if the leader sends a third fewer bytes? 48 nodes do not fit on one machine, whose loopback also hides the
leader's network. Smallest cluster: one machine for each of 48 nodes and 7 blob servers, one for the pool and one for the generator.

## Method

`flash-sale-wide.json`, unchanged, at c9f7edbc. Nodes had 4 cores and heaps of 6 GiB. The blob servers had 4 cores and added 20 ms. Four executors of two
slots and the scheduler shared 8 cores, and the generator had 8. All were AMD EPYC virtual machines on shared hosts, whose traffic passes through a software tunnel
that uses their own cores. Every run had new processes and an empty bucket.

The build had uncommitted timers in `CommitSender`, `LeaderConnection`, `CommitAdmission` and `SlotPipeline`. Their cost was not measured; the same commit without them took 1.23M rows/s on other
machines. Each machine sampled `/proc` and its metrics once a second. Shares and times below are over 56 s of the sale. *Without the copy* removes the rule
`SLOT_COMMITS_AFTER_ITS_COPY`. That is unsafe, and only shows the ceiling of a design in which the leader uploads each slot once.

These are all the runs, in their order. None had a wrong answer among about 126,000 checked, and none a refusal. **All failed the p99 limits.** Those at multiplier 2 also
reached the drain's timeout, so only the run at multiplier 1 ended with a drained backlog.

| Run | Multiplier | Seed | Rows/s | Write p50; p99, ms | Lookup | Range scan | Leader in; out, MB/s |
|---|---|---|---|---|---|---|---|
| 1 | 2 | 61001 | 1,166,000 | 29,000; 47,612 | 68; 241 | 113; 305 | 126; 353 |
| 2 | 2, without the copy | 61001 | 1,515,000 | 13,918; 27,754 | 70; 183 | 126; 290 | 164; 299 |
| 3 | 1 | 61002 | 962,000 | 128; 495 | 21; 81 | 46; 189 | 104; 285 |
| 4 | 2 | 61003 | 1,069,000 | 33,915; 53,969 | 56; 218 | 116; 343 | 117; 328 |
| 5 | 2, without the copy | 61003 | 1,456,000 | 16,826; 33,718 | 89; 228 | 150; 307 | 159; 285 |
| 6 | 2 | 61004 | 1,112,000 | 33,309; 53,084 | 51; 177 | 99; 260 | 120; 335 |
| 7 | 2, without the copy | 61004 | 1,381,000 | 22,626; 37,126 | 89; 247 | 155; 380 | 150; 269 |

## The table

Ranges are over runs 1, 4 and 6, the full size.

| Quantity | Measured | Limit, and how it was counted |
|---|---|---|
| Time for the 192M rows | Cut off after 160 s with 157M to 169M. At the sale's rate they need 182 to 196 s | 130 s, in which they are offered |
| Rate | 1.07M to 1.17M rows/s | About 2.4M. No machine moved more than 480 MB/s, in and out together, and each blob server moves 220 at 1.12M rows/s. The nodes' cores would allow about 6M |
| A write, from the node's call to the leader's answer | Median 297 to 328 ms, p99 540 to 660. The rest of its latency is the wait behind its writer's earlier batches | 25 ms: one store request and two round trips |
| A lookup | Median 51 to 68 ms, p99 177 to 241 | 6 ms: round trips from the client to a node, the owner and the leader |

| Phase: seconds until nodes had finished | Half | 90% | Last | Why the last were last |
|---|---|---|---|---|
| Start of the process | 13 to 24 | 16 to 30 | 17 to 35 | Other machines in each run; not traced. All were healthy after 25 to 45 s |
| Preload of 4.8M rows | 5 | 5 | 5 | |
| Preload merged, from its start | 9 to 10 | 10 to 11 | 10 to 11 | |
| Last row of the load | 162 to 163 | The same | The same | Every batch has rows for every node, and all wait for one leader |
| The same in run 3, and its drain | 131; 133 | The same | The same | |

**There is no tail among the machines.** A node's mean commit call took 300 to 332 ms at the median node, 309 to 348 at the 90th percentile, and 321 to 359 at the last. The host had
taken 24 to 34% of that last node's CPU time.

| Share of a machine's CPU time, % | Computing | Sending (tunnel) | On disk | Taken by the host | Waiting | MB/s in; out |
|---|---|---|---|---|---|---|
| The leader | 50 to 55 | 14 to 16 | 0 | 3 to 5 | 26 to 31 | 117 to 126; 328 to 353 |
| The 47 other nodes | 14 to 15 | 2 | 0 | 5 to 6 | **78 to 79** | 8; 4 |
| Blob servers | 28 to 29 | 10 | 2; the disk is 21% busy | 9 to 13 | 47 to 50 | 113 to 123; 97 to 105 |
| The pool | 23 to 25 | 4 to 5 | 0 | 1 to 24 | 47 to 71 | 167 to 180; 108 to 122 |
| The generator | 28 to 33 | 4 | 0 | 1 to 12 | 51 to 68 | 3; 147 to 158 |

| What a write waits for, mean ms | Full size | Without the copy | Multiplier 1 |
|---|---|---|---|
| The way to the leader's loop and back | 47 to 52 | 46 to 62 | 13 |
| Repeat, conflict and credit checks | 0.2 | 0.2 | 0.3 |
| Its slot to fill | 12 to 13 | 9 to 10 | 11 |
| One of 16 slots in flight | 48 to 62 | 22 to 32 | 0.5 |
| **The slot's upload** | **152 to 168** | **122 to 137** | **78** |
| Earlier slots | 41 to 50 | 19 to 23 | 11 |
| Total | 299 to 333 | 215 to 259 | 111 |

The four steps of a slot are means over slots, so they do not add up exactly.

## What it shows

- **Machines mostly wait, for the leader's link.** Its sockets to the blob servers held 5 to 8 MB of unacknowledged bytes, and it retransmitted 118 to 198 segments a second. The blob
  servers answered their requests in 38 to 73 ms, the added 20 included, so about two thirds of an upload is spent before and after them.
- **The rate follows the leader's bytes.** It moved 445 to 479 MB/s with the copy and 419 to 463 without, at 410 and 305 bytes a row. 1.92M rows/s therefore allows about 235 bytes a
  row, of which 108 arrive.
- **One upload a slot is not enough.** It gains 24 to 36% and reaches 1.38M to 1.52M rows/s. The estimate before these runs, 1.6M to 1.8M, was too high. The owners' fetches must leave the leader too.
- **Lookups queue behind rows.** A fetch for a read took 10 ms at multiplier 1 and 23 to 42 ms at multiplier 2, and a call without rows as long.
- The leader's loop used 0.45 to 0.47 cores at 1.1M rows/s and 0.57 to 0.59 at 1.45M, so it is full near 2.5M. Its machine always had 2.2 to 2.5 threads that were runnable and not running.
- The generator's 768 writers have one batch of about 500 rows in flight each, so 1.92M rows/s needs a mean write below 200 ms.
- The pool's one machine moved up to 383 MB/s at 1.46M rows/s. A run at 1.92M needs two.
- Merges keep up: a row is installed 4.2 to 4.7 s after its arrival, of which 3.7 to 3.8 s are below the flush and merge thresholds. No node's backlog exceeded a fifth of its bound.
- In runs 4, 5 and 7 the leader changed without a fault, once or twice, in the first seconds of the cold phase. The cause was not traced.
