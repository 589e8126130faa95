# Taking a busy stream's rows off its leader

## Problem

One tenant on 48 machines took 1.1M of the 1.92M rows/s that it needs. [Its leader's link was full](time-at-full-size.md) at 410 bytes a row, and 1.92M allows 235.

## Options

Only the last was built. The others were rejected by the numbers of that entry.

| Option | Leader's bytes a row | Verdict |
|---|---|---|
| A peer uploads the slot | 305 | Its ceiling was measured: 1.38M to 1.52M |
| The peer also forwards the sections | About 210 | The link would be 85% full at the target. It was as full at multiplier 1, where every p99 failed. The loop would be 70% busy with 614,000 entries a second |
| Rows by reference | About 37 | Two PUTs in sequence and about 2,000 PUTs a second from 48 senders. Trimming, repair, recovery and backup would all have to follow references |
| Parity instead of the copy | About 350 | Fences depend on two whole objects |
| **Assemblers:** peers take the rows, and the leader orders their metadata | Measured: 23 | The stored log is unchanged, and to the protocol an upload is a late PUT of the leader |

The price is that the leader cannot finish a slot whose assembler has failed. Voiding the slot would need a new format, because later slots carry its counts and requests. So the leader starts a
new term, which already fences unfinished slots. Up to eight more nodes can thus cause a stall like a leader's, and [fail open transactions](bugs/failed-assembler-fails-transactions.md).

The assembler combines batches before it proposes them, so the leader's counts describe the stored entries. A batch of 600 rows has 192 entries of three rows. Combined, a row takes 68 bytes in the log
instead of 96, and the leader sees a tenth of the entries. That costs the assembler about 1.4 µs a row. Nothing of a proposal waits, so that only one path has queues, demands and deadlines.

## Question

With assemblers, does one tenant on 48 machines take 1.92M rows/s within the p99 limits, and through the loss of its leader? At which rate does it
break, and why? Loopback hides the links that limited 0.4.0, and 48 nodes do not fit on one machine. Smallest cluster: that entry's, with a second machine for the pool.

## Runs

`flash-sale-wide.json`, unchanged, at multiplier 2. Nodes, blob servers and the two pool machines had 4 cores, and the generator 8. From run 2 on, the new builds had uncommitted timers. Runs 1 to 4
and runs 5 to 7 each shared their machines. In every run the hosts took over 20% of the CPU time of a seventh to a third of the nodes, up to 61%, and as much of some blob servers. Which ones changed within minutes, so
**the differences between runs are not the gains of their changes alone.** These are all the runs. None had a wrong answer among about 126,000 checked, or a refusal. **All failed the p99 limits.**

| Run | Change | Blob servers | Rows/s | Mean commit call; upload, ms | Write p50; p99, ms | Lookup | Range scan |
|---|---|---|---|---|---|---|---|
| 1 | First version: 16 slots in flight, assemblers in turn | 7 | 1,300,000 | Not timed; 89 | 26,116; 43,942 | 28; 205 | 99; 400 |
| 2 | 48 slots in flight, of half the size. The host took 46% of the leader | 7 | 1,188,000 | 299; 120 | 27,345; 43,876 | 42; 242 | 132; 408 |
| 3 | Clients avoid several slow blob servers. The host took 42% of the generator | 15 | 1,581,000 | 166; 81 | 27,148; 38,699 | 60; 313 | 171; 453 |
| 4 | The same, and the leader is killed | 15 | 1,247,000 | 207; 113 | 28,049; 46,662 | 28; 2,067 | 106; 3,633 |
| 5 | 75bb5450: assemblers are chosen by their timers' delay, and senders prefer those that answer | 13 | **1,958,000** | 165; 78 | 2,318; 9,667 | 22; 109 | 86; 197 |
| 6 | **0.4.0**, with the seed of run 5. Its leader changed twice without a fault | 13 | **900,000** | Not timed; 220 | 52,756; 73,204 | 735; 6,615 | 223; 459 |
| 7 | As run 5, and the leader is killed | 13 | 1,825,000 | 146; 67 | 1,712; 8,937 | 22; 2,660 | 93; 3,641 |

Run 5 exceeds the offered rate because it worked off batches that were overdue from the warm-up. In run 7 the successor led 1.2 s after the kill, the rate was above 1.5M again after 4 s, and the longest query took 4.4 s.
The times of runs 4 and 7 are from the first 20 s of the sale, before the kill. Only runs 5 and 6 alternate the two releases.

## Where the time goes in run 5

| Quantity | Measured | Limit, and how it was counted |
|---|---|---|
| Time for the 192M rows | 140 s, with the drain of the backlog | 130 s, in which they are offered |
| Rate | 1.96M rows/s; 2.1M to 2.3M in the best seconds of run 7 | 768 writers with one batch of about 500 rows in flight, over the time of a write. The leader's loop would allow about 6M, the assemblers' CPUs 5M, and the generator's link 3.3M |
| A write's commit call | Mean 165 ms at the median node, 180 at the slowest that the host delayed | 27 ms: one store request and four round trips |
| The most that any node sent | 79 MB/s, 0.4 times the 207 MB/s of the tenant's rows. The leader sent 14 | 1.2 times is the target |

| What a write waits for, mean ms | Run 5 | 0.4.0, [earlier runs](time-at-full-size.md) |
|---|---|---|
| The way to the assembler or leader and back, and the wait for a slot | 36 | 107 to 127 |
| Combining; the proposal's round trip | 13; 9 | |
| **The upload**, as the leader sees it | **78**, of which the PUTs take 70 | 152 to 168 |
| Earlier slots | 29 | 41 to 50 |

| Share of a machine's CPU time, % | Computing and sending | Taken by the host | Waiting | MB/s in; out |
|---|---|---|---|---|
| The leader | 51. Its loop used 0.28 cores | 6 | 43 | 31; 14 |
| Assemblers throughout the sale | 38 to 51 | 2 to 16 | 33 to 57 | 36 to 39; 68 to 79 |
| The median other node | 26 | 10 | 64 | 12; 7 |
| Blob servers | 28 to 52, the disk included | 2 to 36 | 27 to 64 | 74 to 134; 77 to 111 |
| The generator | 46 | 9 | 45 | 3; 265 |

Every batch has rows for every node, so all nodes finish together. A row is installed 3.0 s after its arrival, and the highest backlog was a fifth of the bound.

## Small groups

Assemblers first started in groups of four. `flash-sale.json` has six nodes of two cores. It ran with a short sale and no events, on 32 Intel Xeon cores at 2.8 GHz, beside small builds or tests. The nodes' compilers
were busy for most of each run, and 0.4.0 did worse at the lower rate than at the higher, so these are rough. These are all the full-size runs, in their order. All failed the limits, and no answer was wrong.

| Build | Offered rows/s | Sale, s | Rows/s | Worst p99 of write; lookup, ms | Failed attempts |
|---|---|---|---|---|---|
| Assemblers, with the throttle | 960,000 | 75 | 505,000 | 59,277; 343 | 9,231 |
| 0.4.0 | 960,000 | 75 | 963,000 | 1,596; 132 | 0 |
| No assemblers, with the throttle | 960,000 | 45 | 808,000 | 17,924; 74 | 0 |
| Assemblers, with the throttle | 960,000 | 45 | 555,000 | 33,849; 212 | 640 |
| No assemblers, with the throttle | 720,000 | 45 | 624,000 | 17,662; 142 | 3,821 |
| 0.4.0 | 720,000 | 45 | 625,000 | 10,617; 465 | 0 |
| db5f1bee: neither | 960,000 | 45 | 964,000 | 6,246; 579 | 811 |

Assemblers took less in both comparisons, as they did in a tester's group of five with saturated CPUs: 34 to 45 MB/s against 61. They move work to nodes that must have CPU time to spare, and compile its code there. So they are now at most a
quarter of a group, which needs twelve nodes. Groups of 7 to 47 nodes were not timed. A pair of runs on nodes of one core collapsed with and without assemblers.

The failed attempts came in the first seconds, when a cold node did not answer the client's probe. 0.4.0 had none. Whether the client's further connections or its earlier failover cause them is open.

## What stands in the way

- **The rate breaks at about 2.0M, on latency.** No machine is saturated. A write takes about 190 ms with the client's part, and each writer has 200 ms for a batch, so its queue drains slowly. That queue is the write p99.
- **Two thirds of a write is the store**, whose added latency is 20 ms. A slot waits for four replicas and a Raft majority, and for the slowest earlier slot, on machines that lose up to half their CPU time.
- **Queries wait for the same hosts.** A range scan visits all 48 nodes, and its median is near its p99 limit. No run on machines with steady CPUs was possible.
- Seven blob servers cannot carry this rate: they received about 880 bytes a row, replicas and relayed reads included, which would fill their links.

## Wrong guesses

- With the leader idle, run 1 was expected to pass. It gained a tenth, because the store was next and 16 slots in flight made each 1.1 MB.
- Equal shares for the assemblers looked harmless, since every write waits for the slowest one's slots anyway. In run 4 one starved assembler collected most writers: the mean commit took 495 ms while slots took 95.
- Comparing upload times finds a slow assembler only after 5 to 10 s, and its replacement was as often slow. Owners' timers tell it in advance.
- Each assembler first had a leader's budget of PUTs, which would multiply the requests at a low store latency.
- Replacing the machines with high steal was planned, until a measurement showed that it moves.
