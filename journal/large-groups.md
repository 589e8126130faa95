# One tenant on 48 and 100 nodes

## Problem

With the [group log](group-log.md), `flash-sale-wide.json` on 48 machines had a write p99 of 6.5 s. The target is the
workload's limits, and at most 1.5 times the write p99 of 4 machines. **It was not reached:** the best run has 2.4 times.

## Runs

Each process had its own AMD EPYC virtual machine. The generator and the pool had 8 cores each, and the store added 20 ms.
Traffic passed through software tunnels that use the machines' cores, and the host took up to a fifth of a machine's CPU time.
Each row is one run of the scored 60 s, and these are all the runs. No answer was wrong.

| Commit | Nodes x cores | Blob servers | Rows/s | Write p50 / p99, ms | Lookup p99 | Range scan p99 | A leader's PUT, mean ms |
|---|---|---|---|---|---|---|---|
| `19f05bf`, profiled | 4 x 2 | 3 | 78,000 | 59 / 145 | 22 | 32 | 37 |
| `19f05bf`, profiled | 48 x 2 | 3 | 927,000 | 4,014 / 14,533 | 337 | 796 | 79 to 201 |
| `19f05bf` | 48 x 2 | 7 | 962,000 | 156 / 795 | 146 | 422 | 49 to 60 |
| `873ba1f` | 48 x 4 | 7 | 960,000 | 77 / 245 | 53 | 131 | 40 to 43 |
| `873ba1f`, another seed | 48 x 4 | 7 | 963,000 | 89 / 315 | 34 | 71 | 49 to 55 |
| `873ba1f`, multiplier 0.5 | 100 x 4 | 7 | 1,007,000 | 91 / 288 | 40 | 175 | |
| `873ba1f` | 4 x 4 | 7 | 78,000 | 47 / 103 | 23 | 32 | |
| `873ba1f`, multiplier 4 | 4 x 4 | 7 | 318,000 | 64 / 502 | 37 | 52 | |

The gains between the rows come from machines, not from code.

## What limits it

| Suspect | Evidence | Verdict |
|---|---|---|
| Pieces of 3 rows, since a batch of 600 meets 192 shards | A node that leads no stream uses 0.3 to 0.5 cores in both groups. The log has 98 bytes a row instead of 66 | A wrong guess: it was the first suspect |
| Three blob servers | Each moved 260 MB/s, for 0.85 cores in the server and 1.5 in its tunnel. Responses went from 30 to 60 ms, and the Raft leader retransmitted 33 segments a second | Yes. Seven servers with three replicas halve the bytes of each |
| Leaders on 2 cores | 1.2 to 1.6 cores busy, and up to 0.35 taken by the host. The tunnel has 0.6 of that, network threads 0.25, the leader's loop 0.13 and the compiler 0.09 | Yes. The slowest leader sets every write's latency |
| The slowest of six streams | With 4 cores no machine is half busy. A write takes 36 ms more than a PUT, against 21 on one stream with longer slots | What remains |
| The host | The worse run on 4 cores had 142 Raft entries a second instead of 206, with 0.1 to 0.55 cores taken from most blob machines. A range scan waits for the slowest of 48 nodes | The spread between runs |

A writer has one batch in flight and two due each second, so it also waits for its own previous batch. That makes p99 two to
three and a half times p50, and at 480 ms a write the queue grows without bound, as in the second row.

## Roofline

Keys are hashed, so every batch has a piece for every stream. A leader therefore gets one call for each batch of the whole
group: 1,600 a second at 48 nodes, and 3,300 at 100. It moved 8,000 packets a second, at about 45 µs each in the tunnel. More
streams would halve its bytes but not its calls. The blob service takes 230 bytes a row and stores them twice, so seven
servers would reach the load that overwhelmed three at about 2.2M rows/s. Four nodes pass at multiplier 1 and fail at 4, and 48
fail narrowly at 1, so 85% of linear is out of reach on these machines.

| Option | Why it was not built |
|---|---|
| Relay nodes that combine 10 ms of batches for each leader | It would cut a leader's calls to a third, about 0.35 cores, but adds a hop and 5 ms to a write that is no longer short of CPU |
| A batch goes whole to one stream, and owners follow all streams | A write would wait for one log. But a shard's order would span streams, and each read would ask every leader |
| An overloaded leader hands over | It cannot tell a slow machine from a busy group, and changes of leader were the cause of earlier stalls |

## Range scans

A range scan asks every node that owns a shard of the table, and must: with hashed keys any shard may hold the next row. A node
sends one fetch to its leader for all its shards, shared with concurrent reads.
