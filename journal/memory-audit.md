# An audit of a node's buffers

## Problem

Independent model testers ended a node in four ways outside the log leader, and kept cancelled memory with idle transactions. Each buffer
had a forced reservation, or one by the size of the message. So the authors read the forced reservations of the front ends, the query
engine and the write path, and the buffers of both protocols. The records in `bugs/` have the finds.

## Decisions

| Question | Options | Chosen |
|---|---|---|
| How a builder reserves | Twice the content, or a callback before each growth | The callback, in `ByteOutput` and `ColumnBuilder`. It runs only when an array grows |
| A long PostgreSQL row | Reserve five copies, or send it from its batch | Sending. A counting pass gives the length, so `COPY` needs no second implementation of its escapes |
| Cancelled memory of an idle transaction | Close the connection, or fail the transaction | Fail it. A closed connection looks like an unknown outcome at `COMMIT`. Prepared statements cannot fail, so they close it |
| Small connections | Cancel them like any reservation, or exempt them | Exempt below 256 KiB. A tenant whose memory is in Flight messages would otherwise lose all its idle connections |
| Credit of an empty shard | Price each row as a chunk, or subtract one chunk | Subtract. By estimate, the first option cuts a narrow table's room to a twentieth whenever a merge empties a shard |
| Readers of one unresolved page | One resolves and the others wait, or all apply small slices | Slices, because a wait would block a query thread |

**Wrong guess.** A cursor first reserved its batch with a refusable call. The query's reservation still covers that batch, so a row of 100 MiB
counted twice and was refused with a capacity of 256 MiB.

## Forced reservations that stay

| Where | Why |
|---|---|
| A cursor's batch, a waiting Flight result, an Arrow dictionary | Reserved before the allocation by the query or the decoder, and cancellable |
| An exchange's inbox | Bounded by the senders' windows |
| PostgreSQL messages of up to 64 bytes | `ROLLBACK` must work at the limit. A connection stops reading at 1 MiB |
| Memtables, publication, replay, snapshots | The rows are acknowledged, and the byte bound has admitted them |

Still reserved by a factor: PostgreSQL message bodies, planning, the keys of a transaction and Arrow dictionary deltas. Still unreserved: the spare
capacity of a `COPY`'s batches, and a bulk commit's objects for each block and staged file.

## Unread queries

One node with 3 GiB ran 16 unread queries at a time through the PostgreSQL port. Each figure is one run: the growth of the live heap and of the reservations, in MiB.

| Table | `SELECT *` in memory | In files | By key, with a limit, in memory | In files |
|---|---|---|---|---|
| 1M narrow rows | 12, 54 | 84, 87 | 54, 55 | 54, 55 |
| 100 text columns, repeated values | 126, 202 | 128, 201 | 85, 93 | 79, 93 |
| 100 text columns, distinct values | 145, 124 | 154, 124 | 82, 80 | 92, 91 |
| Values of 50 KB | 25, 52 | 24, 52 | 78, 93 | 78, 93 |
| 512 shards | 58, 70 | | **36, 18** | |

An ordered scan of many shards held twice its reservation, about 2 KiB more for each shard, until it [reserved its cursors](bugs/ordered-scan-cursors-are-unreserved.md). Nothing else exceeds 1.25 times.
So this does not explain the [exit of an earlier release](tenant-concurrency.md#open-an-exit-during-unread-queries-and-a-takeover), which had remote fragments and a takeover too.

## Costs

Milliseconds for 200,000 rows, each the median of five, in three alternating runs at a load average of 40 to 65 on 32 cores. The noise exceeds most
differences, and the new build has other changes too.

| Work | 0.4.0 | After |
|---|---|---|
| `COPY FROM` | 514, 324, 378 | 531, 407, 384 |
| Flight ingest | 443, 375, 212 | 296, 417, 182 |
| `SELECT *` through the PostgreSQL port | 1,135, 683, 151 | 263, 358, 165 |
| 1,000 lookups there | 683, 388, 396 | 700, 788, 481 |
