# Dropping partitions, truncation and retention

## Problem

`DELETE` of 40M rows took 14 to 16 s on three local nodes, wrote 40M tombstones, and needed the pool to finish. A table that
keeps 30 days has to shed a day's rows every day.

## Options

Only the last was built, so the others have no figures.

| Option | Outcome |
|---|---|
| `TRUNCATE` as a new table id | Rejected: the request ledger belongs to the shards, so an old batch's repeat would return its rows |
| A range tombstone in the log, applied to the open table | Rejected: snapshots undo changes through a log of single rows, and a running install would have to carry the tombstone to its outputs |
| An edit in the manifest swap that releases the shard | Chosen. A release already flushes every row and fences every job, and an open already resolves visibility page by page |

A tombstone is attached to each file that it overlaps in part, so it disappears with the last such file and needs no
collection. The cost is one reopening per shard and drop, and the progress of its running merges. Retention therefore looks
for an expired row first, and checks again at intervals that double up to an hour.

One race needed a rule of its own. An `UPDATE` that was evaluated before the drop but had not yet come back from the log would
be applied by the next owner, and return its rows. The release waits for the shard's admitted writes.

## Measurements

Three local nodes on a shared 32-core machine, ten partitions in four shards, fully merged; one run each, in seconds.

| Primary key | Rows | Drop five partitions | First `count(*)` | `TRUNCATE` |
|---|---|---|---|---|
| Partition first | 200,000 | 0.18 | 0.11 | 0.10 |
| Partition first | 20M | 0.11 | 0.07 | 0.09 |
| Partition second | 200,000 | 0.08 | 0.07 | 0.08 |
| Partition second | 20M | 0.10 | 0.07 | 0.07 |

153 drops and truncations, with concurrent updates, merges, repeats and five node kills or pauses, matched a model after each
of 1,306 steps. After `tenant delete`, a marker string was gone from the nodes' caches at the check after 17 s, and from the
blob servers' disks within a minute. The cache used to free a block without overwriting it, which would have left the bytes.
