# A short lease for busy nodes, and a takeover without the replay's wait

## Problem

A node that failed at the sale's peak stalled queries for 6 s and writes for 2 s. The [earlier trace](node-failover.md) explained 3.5 s of that.

## Where the time went

`flash-sale-failover.json` at half its size, on 16 cores, with a log line at each step. The killed node led the log. Its successors' cores were saturated.

| Seconds after the kill | Step |
|---|---|
| 0.5 | The successors have opened the shards. They then do nothing with them |
| 0.95 | A new leader serves |
| 2.5 | The lease is revoked |
| 2.9 | The shards are claimed |
| 3.0 | The leader has read 1,230 slots, in 26 sequential batches. Until then [no owner got a row](bugs/surviving-owners-wait-for-long-replay.md) |
| 3.1 to 4.5 | The shards are served |
| 5.9 and later | Their visibility is resolved. Until then a node admits one scan for each processor, and each scan resolves a page of every file |
| 7.9 | The last waiting scan ends |

The guess that the 1 MiB for each shard and fetch was a limit was wrong: a replay takes 0.1 s once the leader has the sections.

## The lease

A silent owner's room lasts about 1.3 s at this rate, so every further second of the lease stops all writes, and their burst is then refused.

| Option | Verdict |
|---|---|
| A short lease for every node | Three more PUTs a second, $39 a month, for idle nodes too. Not built |
| Claims without a revocation, fenced only by the manifest and the attachment | No request, but it changes what pins and the sender check rely on. Not built |
| A lease that a peer grants | No request, but a second lease protocol. Not built |
| **0.75 s, while the node's room would not last through the default lease** | Chosen. About 2% of such a node's request price |

The first version made reads check the short lease, so a store stall of 0.5 s would have stopped them. They need no lease to be right: the leader
delivers nothing after a successor's `OPEN`, and the successor deletes no file for 8 s. They keep the default timeout, and the more frequent renewals
raise the stall that they survive from 1.4 s to 2.1 s.

The price is that a busy process that stalls for about a second loses its shards, where it had 1.6 to 3.1 s. A slow store alone revokes nothing, because
the node must also miss nine probes in a row. With five, a stall of 0.75 s was enough. A process that has survived a stall of 0.6 s returns to the default lease for 20 s.

## The replay

- A leader keeps sections until they are flushed, so a takeover reads no slot unless the leader has changed.
- A new leader reads from both ends of the missing range. The first version alternated one reader between short and long replays, and each batch still took 0.1 s.
- The successor caches the key indexes and resolves the visibility while the lease runs out.

## The client

A write that had been sent to a paused node waited 1.5 to 1.75 s for the client's probe, and by then most writers had sent one there. A shorter probe
timeout would also abort queries that have returned rows, on any link that loses two packets. So the timeout stays, and after 40% of it only new requests and
small ingests move, provided that another node responds.

## Runs

`flash-sale-failover.json` at half its size and multiplier 8 (480,000 rows/s), on 16 cores of a shared machine. These are all the runs, one for each build, and other
changes landed between them. The first had 6 cores for the nodes and was saturated before any fault; the others had 9. No answer was wrong.
Each fault has its longest write and query in seconds, and an L if the node led the log.

| Build | Kill | Pause | Refusals | Steal, s | Cause of the refusals |
|---|---|---|---|---|---|
| `810c906e` | 3.6, 7.9 L | 5.7, 11.4 | 563 | 3 | The takeovers |
| Short lease, kept sections, resolving prefetch, handover | 0.9, 1.7 | 2.1, 3.2 L | 186 | 2 | [Uneven successors](bugs/joining-node-succeeds-all-shards.md), after 1.2 s of slot reads |
| Reads from both ends, even successors | 1.6, 2.3 | 2.4, 1.8 L | 476 | 33 | A stall of the store, during a move's downloads |
| The client's early failover | 1.2, 2.5 | 1.4, 1.8 | 483 | 237 | 18 in a takeover, the rest in a stall of the store 4 s after another |
| `098e0e87` | 0.7, 2.3 | 0.8, 1.4 | 0 | 9 | |

The last run missed latency limits only before the first fault, where its warm-up of 10 s was too short. Its 2.3 s were scans that waited for
the visibility of one shard, which a background thread resolved until 2.5 s after the kill. The shards were served after 1.6 s. Whether the downloads caused
the two stalls of the store is not known: its disk is the caches' disk, and other programs used it too.

No lease was revoked in a run at multiplier 20, with a store latency of 25 ms (p99 250 ms), a blob server's pause of 2 s, and a node's pause of 0.7 to 1 s.

## Full size

The gain did not carry over. db5f1bee failed both runs of the unchanged workload at multiplier 8, without a wrong answer. Queries stalled about as long as on 0.4.0.

| Processor, seed | Kill | Pause | Refusals | Steal, s |
|---|---|---|---|---|
| EPYC, 615208 | 1.2, 6.1 | 4.6, 4.7 | 3,922 | 210 |
| Xeon, 63003 | 2.8, 7.3 | 1.0, 6.4 | 2,245 | 103 |
