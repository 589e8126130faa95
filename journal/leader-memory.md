# The log leader's memory

## Problem

A node reserved what its own clients sent, but its leader held what all nodes sent, what it read for a replay, and what table edits expanded to.
Each ended a process: [records](bugs/concurrent-ingests-end-log-leader.md), [replays](bugs/log-replay-exhausts-heap.md) and
[edits](bugs/add-column-floods-log-leader.md). Small writes had to keep their single round trip.

## Records

Only the last option was built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Stop reading the gRPC stream | A message's size and tenant are known only once it is in memory. One tenant's record would block all others on the stream, and the simulation has no gRPC |
| A window for each sender only | With 100 members and a heap of 1 GiB a window has 300 KB, and a record up to 64 MiB |
| A reservation for every record | Doubles the leader's calls, 2,300 a second in the wide sale, and adds a round trip to each write |
| **A window, and a reservation beyond it** | Chosen |

Windows belong to a pair of nodes, not to a stream or term, so a peer that takes rows in the leader's place can use the same classes.

Computed, not measured, for the two sales:

| Sale | One tenant's part of a window | In flight from a node | Budget beyond the windows |
|---|---|---|---|
| 48 nodes, heap of 6 GiB | 2.5 MB | 0.8 to 1.2 MB, with 128 bytes for each of 192 batches | 268 MB |
| 3 nodes at 400,000 rows/s, heap of 3 GiB | 11 MB | 4.6 MB for each 100 ms of latency | 141 MB |

A strict limit would make a large record wait until the budget has drained, and all others behind it. So the last record may exceed the limit, and
large records have their own budget, where they cannot take that of small ones.

## Reads

A size is known before each read, so no format changes. Hedging only transfers without progress would need the HTTP client's state above the store's
interface, and would not bound a batch. The limiter sits below all repeats instead, and a hedge whose request has been answered is never sent.

## Table edits

Logging only the added column would need a format change, and the logs of 0.4.0 would still expand to 200 MB a slot. It would also make a shard depend on every
earlier edit, where a whole schema does not. Sharing the entry covers both old and new logs.

## Wrong guesses

- The queue's timeout was first two leader timeouts. A seed with a leader timeout of 1.5 s made no progress: calls timed out before their grants, each grant to
  a dead call held the budget until it expired, and the senders' repeats queued behind them. Both timeouts are now 1 s, far below any call's.
- A full leader first refused a record before it checked the sender's lease. A seed showed a fenced node that got a response.
- Bounding the leader seemed enough. The records then waited on their senders, which had [an unreserved copy](bugs/waiting-ingest-keeps-unreserved-copy.md) of each.

## What remains

- Slots commit in order, so a small write still waits for the rows that are already in slots. With 60 writers of up to 50 MB, and four nodes on three shared
  cores, a quiet tenant's slowest write took 7.5 s. In those 50 s, with one kill, 207 ingests of 4 MB were stored, three of 20 MB and none of 50 MB.
  The large ones [starve outside the leader](bugs/small-writes-starve-large-ingest.md).
- The read-back of a fence has no known size. It meets a large slot only if that lands between the listing and the fence.
- In a slot of 0.4.0, a shard with both rows and an edit has its own copy of the schema, which a replay parses.
