# Exactly-once requests and statements

## Problem

At d327972 each shard kept a producer's last batch number, dropped anything at or below it, and forgot producers by count.
Each attempt of a statement evaluated it again. On a local cluster of three nodes, without any crash:

| Case | d327972 | Now |
|---|---|---|
| One node at its backlog bound: 100-row `INSERT` with `now()` in the key | 109 rows, 83 ids | 100, 100 |
| The same: `INSERT INTO t SELECT k + 1000 FROM t` on 100 rows | 240 rows | 200 |
| The same: `DELETE` of the 20 lowest keys by subquery | 23 deleted | 20 |
| The same: `SET n = n + 1` without a request id, repeated on `RETRY_LATER` | Up to 55 increments | 1 |
| `UPDATE` while its subquery's table is dropped and created | 80 wrong of 1,088 | 0 of 777 |
| 2,000 new rows under used batch numbers | 1,162 stored | 2,000 |
| A repeat after 25,000 other producers, of which 6,000 write again | Applied twice; 5,915 errors | Once; none |
| `UPDATE` of 21 rows that overflows in one | 15 changed | 0 |

## What a request is

The constraint was that a plain batch gains no round trip, so each shard decides alone.

| Option | Outcome |
|---|---|
| Keep a few fingerprints per producer and refuse other old numbers, as Kafka does | Rejected. A shard that the producer never touched applies the batch that another refuses, which is a final error with a partial effect |
| The same, and the receiving node forces the refusing shards once any shard has applied | Rejected. A delayed first attempt sees the same mix after its repeat has succeeded, and would apply twice |
| Ask a home shard first | Rejected: a round trip for every batch, and one dead node stops all writes of its producers |
| Identity is producer, number and fingerprint, and every identity is kept for a day | Chosen. Nothing is refused, so there is nothing to agree on |

The choice also makes a refused batch completable after later ones, and lets the leader of the group log store batches
without any producer state. It costs about 9 bytes per request and shard, in the manifest and then in the bucket. A retry
that regenerates different content is now a second write, and an abandoned request is no longer fenced by a later number.

A Bloom filter per producer run was planned. One block cache for both kinds of run needed no second format, and also serves
a restarted producer, whose every batch searches the request runs.

### Cost for plain ingest

The fingerprint takes 45 ns for a row of 13 columns. `flash-sale.json` was cut to three nodes, half the rate, a sale of 70 s and
no faults, and run on one 8-core virtual machine, which it overloads: no run of either version passed, and none had a wrong
answer. Pairs of the commit and its parent; the last ran in reverse order:

| | Before | After |
|---|---|---|
| Node CPU-seconds per million rows | 39.7, 34.1, 35.8, 40.2 | 41.5, 37.8, 37.7, 40.1 |
| Request dollars per node-month in the sale | 619, 578, 614, 590 | 643, 630, 628, 610 |

The executors, whose code did not change, moved by -6% to +10% in the same pairs. A profile of a later commit under that load
has 0.40% of the nodes' samples in the ledger and 0.35% in the fingerprint. The rest of the difference is unexplained. The only
new request on this path is one run per 2,048 batches of a shard.

## Statements

| Option | Outcome |
|---|---|
| Store only the start time and the snapshot sequences | Rejected: a merge or a takeover makes the snapshot unreadable |
| Two-phase commit with locks in the shards | Rejected: locks would have to survive takeovers and wait for a client that may never return, and would stop ingest during a large statement |
| One conditional record in the bucket, after a check without locks | Chosen. It is independent of the log, and is found even when the statement can no longer be planned |

Without locks, a write between the check and the application can make the statement invalid for a row. Failing would leave
a partial effect that no repeat can complete, so the row is skipped and not counted. For an upsert that equals ordering the
statement first. Two concurrent `UPDATE`s that overflow only together are not serializable: each reports the rows that it
won.

Statements above 16 MiB become visible in parts, but only after all their rows are checked, so neither that nor a skipped row
leads to a final error after a change.

The record is tested on real nodes with an intercepted store (`RetriesTest`), and in the simulation.

The record is now read while the statement is evaluated, and a first record is created without waiting for that read.
Dropping the read would save a request, but an attempt must not replace an abort that was written after it started. Median
of 41 statements from the Java client, in ms, with 20 ms of store latency on an 8-core virtual machine, in three alternating runs:

| Statement | Before | After |
|---|---|---|
| `UPDATE` of one key, without a record | 80, 73, 73 | 72, 74, 61 |
| `UPDATE` of 20 rows | 159, 159, 145 | 117, 128, 122 |
| `DELETE` with a subquery | 157, 157, 155 | 130, 118, 124 |
| `INSERT ... SELECT` | 118, 124, 119 | 120, 126, 120 |

The `INSERT` gains nothing, because it now reads the catalog before it commits (see the wrong guesses). The builds were 50 minutes of
other commits apart, of which the first row shows the effect.

### Large statements

Through `mergepool sql` on a default local cluster, on a shared 32-core machine; one run each.

| Statement | Seconds |
|---|---|
| `UPDATE` of 40M rows | 15 |
| The same with a node killed after 10 s; every row was incremented once | 20 |
| `DELETE` of 40M rows | 16 |
| `INSERT ... SELECT` of 40M rows | 9 |
| `UPDATE` of 20,000 rows to a 500 KB literal | 26 |

4,755 statements in 8,278 attempts, with timeouts from 20 ms and seven node kills or pauses, matched a model after each one.

## Wrong guesses

- Ledger runs first expired by the wall clock. The simulation gives each node an arbitrary wall clock, and 6 of 40 seeds
  applied a request twice. The ledger now has its own clock, which only adds up monotonic time.
- The fingerprint first used `FastHash`. A test of all pairs of 70 similar rows found many collisions among them. Each
  step is now a bijection.
- The fingerprint then hashed columns by position, so a repeat after `DROP COLUMN` and `ADD COLUMN` was applied again. It now
  hashes them by name.
- A committed record whose table was dropped could be evaluated again, so a late `TRUNCATE` emptied a new table of that name.
- Its own commit still could be: an attempt that stalled after committing, while a repeat succeeded and the table was dropped and
  created, ran again on the new table. The simulation found it in 4 seeds. A commit is now final, and the table is confirmed before it.
- Parts were to be key ranges fixed during the check. Concurrent inserts can grow a range without bound, so each part logs
  where the next one starts instead.
