# Statements as one query and one commit record

## Problem

The owners evaluated each `UPDATE` and `DELETE`, and each committed alone. A timed-out `UPDATE` left 3.85M of 10M rows changed. To make
that repeatable, a statement had a record in the bucket, staged parts, a check on every shard, further evaluations for skipped rows and
the error `PARTLY_APPLIED`. A joined statement sent its keys and values to the owners, which looked each row up again.

## Options

| Where the changes are computed | Assessment |
|---|---|
| At the owners, with a prepare and a commit round | Not built. It keeps two evaluators, and a shard's writes wait for a dead coordinator |
| **At the receiving node, by the query engine** | One evaluator, and [one conflict check](statement-conflicts.md). The changed rows cross the network twice |
| That, with the old path above 64 MiB | Built first. It is not atomic there, and [bulk commits](bulk-commits.md) made it unreachable |

A statement with several rows of parameters is not a query, because each change must see the ones before it. The node reads the
candidate rows once and applies the changes in turn.

## Statements of earlier releases

| A record that is not completed | Assessment |
|---|---|
| Continue it | Needs the owners' evaluator, the parts and the skipped rows for one day after one upgrade |
| Run the statement as new | Increments a row twice on the shards that have applied it |
| **Refuse it with a message that names the table** | Its client never had an acknowledgement. The upgrade steps say to finish such statements first |

## What failed

- A `DELETE` with 40 text calls exceeded 16 MiB once it ran as a scan, as the same `SELECT` always had. Each operand of `OR` chose its own
  slice size. One slice size for the whole condition was not enough: every call also remembered up to 4 MiB of results for a dictionary.
  With more than four calls they now share both.
- A row of 90 MB, made of copies of one value, was no longer refused and waited for the pool. Computed rows are now measured.
- Ingests above 64 MiB were still written in parts after statements had become atomic. Their fingerprint needed all rows in memory, and
  is now computed as they arrive, with the same result.
- Deleting the owners' appends of rows seemed to make the sealing of small slots on a full store unnecessary. A takeover of 600 shards needs it.

## Measurements

All processes ran on four cores of a busy machine.

| Change | Before | After |
|---|---|---|
| A `DELETE`'s tombstones end with the last key or version column: 100,000 rows of 300 columns, one run each | 1.59 s, 11 times as long as with 3 columns | 0.06 s, 1.1 times |
| No removal of duplicates if `FROM` is joined by its primary key: `UPDATE` of 1M rows | 1.42, 0.71, 0.24 and 0.61 s | 1.42, 0.50, 0.46 and 0.48 s; 1.42, 0.45, 0.41 and 0.21 s |
| The equal `INSERT ... SELECT`, alternating with it | 0.27, 0.20, 0.17 and 0.35 s | 0.72, 0.23, 0.46 and 0.55 s; 0.45, 0.39, 0.19 and 0.19 s |

Each series starts on a cold JVM, with the `UPDATE`. The gain of the second change is within the noise, but the statement no longer holds all
joined rows in memory. The first gains nothing if a key or version column is the table's last.

A one-row `INSERT` with a request id took a median of 52 ms, and an ingest of one row 48 ms, at a store latency of 30 to 90 ms.
