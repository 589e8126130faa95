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
