# Lightly written shards

Every written shard was flushed after 30 s and merged 30 s later, so requests and jobs grew with a node's shards, not its bytes.

**Change.** The two ages grow with the node's shard count, and small delta merges wait for a larger part of their shard's share while the
backlog is low. The limits of 2,000 slots and 256 MiB are unchanged, so they still bound what a takeover reads.

One run each of `many-shards.json`, cut to one node with 2,000 shards and a bound of 2M rows. All roles shared three CPUs of a busy
machine, and both runs missed the p99 limits. No answer was wrong.

| | 0.3.0, 240 s | With the change, 1,020 s |
|---|---|---|
| Requests, dollars a node-month, after the first minute | 4,302 | 1,607 to 2,261 by 240 s phase |
| Jobs a second | 17, from 60 s on | 3.6, from 525 to 945 s |
| Node CPU-seconds per million rows, with the drain | 637 | 387 |
| Peak backlog, rows | 299,668 | 788,939 |

The two parts were not timed separately. The targets of $300, 2 jobs a second and 0.3 cores are missed: the node used 0.65 cores.

**What remains.** The slot limit now sets the flush period, about 120 s, and about 65 of 110 PUTs a second belong to flushes. The 300 to
650 GETs a second follow the rate of the benchmark's backlog audit, which fetches every manifest two or three times in 10 s.

| Option, not built | Expected effect |
|---|---|
| 8,000 retained slots | A quarter of the flushes, but a takeover reads four times as many objects |
| Copy the quiet shards' unflushed rows into one indexed object, and trim the log | Flushes only for the backlog bound: about 2 a second |

**Wrong guess.** The age looked like the only reason for the flushes, and a period of 300 s was expected.
