# Statements beside feeds

## Problem

A statement closed its shard from before its evaluation until 0.5 s after its commit, and blind writes went through the owner
meanwhile. Atomic blind writes wait at the leader instead, so a slow statement, or a series of short ones, would stop a feed.

## Options

| Option | Outcome |
|---|---|
| The leader logs a statement only if the shard has had no write since its snapshot | Not built: a feed would starve it |
| Close the shard for every evaluation after two conflicts | Kept only for up to 16 keys, and for more concurrent writes than memory holds. A scan would stall the feed for seconds |
| Evaluate while the shard is open, close it for the commit, and after two conflicts let the feed win its keys | Chosen |
| Also close the shard again right after reopening it, for the next statement | Not built: it would move the second log write from the statement to the feed |

Omitting a row is safe only for a write that the snapshot lacks and that took effect. Concurrent writes are therefore collected
after repeats and late rows are dropped, and compared by sequence.

## Measurements

One node and one shard, `--store-latency=30,90`, one-row `UPDATE`s without request ids, and a feed of other keys. One run of 7 s
each, on 4 cores of a busy machine. Median milliseconds of an update and of an ingest:

| Clients | 0cccadd2 | Now |
|---|---|---|
| The feed alone | 65 | 65 |
| 1, no feed | 86 | 89 |
| 1 | 93 and 80 | 159 and 75 |
| 16, of different rows | 129 and 101 | 191 and 105 |
| 16, of one row, no feed | 1,034 | 979 |
| 16, of one row | 917 and 370 | 1,098 and 104 |

Consecutive statements are no slower without a feed, because the shard stays closed. Beside a feed, each takes two log writes
instead of one.
