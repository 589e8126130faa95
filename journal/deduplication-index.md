# Dropping repeats at the stream's leader

## Problem

Each shard dropped repeats after the acknowledgement, from a ledger of its own. A write had no single outcome, ledgers expired at
different times, and a batch for 256 shards was recorded 256 times. A statement kept its outcome in a separate object: a one-row
`INSERT` with a request id needed two more GETs and three more PUTs, and took 167 ms instead of 48.

[group-log.md](group-log.md) rejected deduplication at the leader for its recovery time. The design must also survive the loss of one
object, and keep trimming on a full store.

## Options

The sizes are calculated, not measured. Only the chosen options were built.

| Scope of a ledger | Assessment |
|---|---|
| Stream | The smallest checkpoint, but one tenant's many producers push all others into runs, whose reads then delay every tenant |
| Table | The id of a statement belongs to its tenant |
| **Tenant, all in one checkpoint object** | Requests cost per stream, and a slow or lost run affects one tenant. About 1 MB for 400 busy tenants |

| Where the index is stored | Assessment |
|---|---|
| In the log's checkpoints | Megabytes in every 128th slot, for which writes wait |
| In an object that the stream's record names | A new leader must read all slots since that object, rows included. Every trim needs a new object, which a full store refuses |
| **In an object that the log's checkpoints name, with the later requests in those checkpoints** | A new leader reads one more object, beside the write of its first slot into the record. Trimming needs no new rule. Two PUTs for 2,048 requests, and two for each run. A checkpoint slot grows by about 55 KB at most while index checkpoints keep up |

A full blob service accepts only objects of 4 KiB. With the recent requests in one slot, the rows of a dropped table would stay in the
log. They are therefore spread over the slots before the checkpoint.

## Requests of earlier formats

Copying the shards' ledgers into the index would be wrong: a batch that only some shards applied must still complete on the others. The
leader treats such a repeat as new, and each owner drops its rows if its own ledger has the request. The repeat is then in the index,
so its retention starts again.

## Final errors

A PING for each connection and catalog version protected ingests before. A node that paused after that check could still commit after
a later attempt's error, and no attempt number was stored. The leader now orders failures with commits. Failures have a ledger of their
own, because a key that is usually absent would make every request search the producer runs.

An `INSERT` takes this path by its syntax, since a repeat may no longer have a plan. Its size depends on the table's columns and can
differ between attempts, so the choice of a statement record for a large one is itself an outcome in the index.

## What failed

- The confirmation of an `INSERT ... SELECT` after a rename asked only the shards, which no longer know its parts. It also asks the index.
- A repeat that had waited for headroom kept its demand while its original was being stored, and the owner granted it without end.
- The simulation's clients shared a producer and fingerprints across the shards of a table, which only ledgers by shard tell apart.

The latency of the one-row `INSERT` has not been measured again.
