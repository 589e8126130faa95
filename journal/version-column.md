# Version column

## Problem

A change-data feed that retries or runs in parallel delivers some changes late. By arrival order, a late change overwrites a
newer row or revives a deleted one.

`UPDATE` cannot assign the version. A tombstone wins a tie: `DELETE` copies the row's version, and a redelivery of that row must
not revive it.

## Where to filter

| Option | Outcome |
|---|---|
| Order rows by version everywhere | Not built: visibility, installs, merges and the tombstone limit all rely on the sequence, and tables without versions would pay |
| On the owner, before logging | Built, and in 0cccadd2. Each round of writes waited for the previous one to be visible, writes stopped during a takeover, and no batch could be atomic across shards. It also had a bug: a write that was refused at the backlog bound had already removed the rows of a later one |
| When the owner applies the log | Chosen. It was first rejected because an unloaded shard seemed unable to look up a version |

## Equal results in every replay

A replay runs on files that later merges have changed. Merges keep the latest row of each key, unless it is an expired tombstone.

| Problem | Not built | Chosen |
|---|---|---|
| A tombstone rejects a row, a merge drops it, and the replay accepts the row | Delaying an install until the rejections are flushed: a feed of late rows would delay it for ever | The expiry is a log entry. Expired tombstones reject nothing, stored or not, and merges wait for the flush of that entry |
| After an expiry a key's version can fall, while an older file keeps the higher one | The earlier filter's rule, that any stored row may reject | Only the row with the highest sequence counts. The sequence column is read only if the ranges of two files overlap, or for a tombstone that may have expired |
| An unloaded shard has no memtable | Leaving its entries in the log stops the trimming of a shared stream while the pool is down. Flushing them unfiltered needs a second kind of delta file | It reads its files one at a time, once for each 64 MiB of its log |
| A read fails | Accepting the row could give a wrong answer | The entries stay in the log, and the shard is released |
| A file is not cached | Waiting on a worker thread would delay other tenants | The shard applies its log on a background thread |

The cost: a damaged base file used to fail only the writes that needed it. Those are now acknowledged, so the shard is
unavailable, and its stream is not trimmed, until the file is restored or the table is dropped.

## Speed

A key is searched once for each batch, and not in the files if the memtable has its latest row or its version is above theirs.
Versions are read through the queries' page cache. These three were not measured separately.

Two nodes, an executor, a blob server and the client share 4 cores of a busy machine. 12 writers send batches of 5,000 rows
with four columns, and 1% of the keys get 22% of the rows. The tables alternate in runs of 5 s after a warm-up, with a full
merge and a comparison with a model after each. The two versions of the code ran one after the other, and other load
changed, so compare only within a column. In thousands of rows a second:

| Keys | Versions | Before logging | When applying |
|---|---|---|---|
| 20,000, in memory | None | 636, 766, 843 | 825, 672, 636 |
| | Rising by batch | 330, 379, 425 | 735, 580, 453 |
| | Random | 377, 439, 445 | 779, 636, 600 |
| 3M, in merged files | None | 809, 790, 832 | 456, 503, 600 |
| | Rising by batch | 333, 351, 323 | 395, 372, 635 |
| | Random | 253, 273, 256 | 405, 475, 529 |

A version column reached 31% to 59% of the rate without one, and now reaches 71% to 106%. Late rows are neither flushed nor
merged, which favors random versions. All files were cached, and the version column fitted in the page cache.
