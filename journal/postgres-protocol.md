# The PostgreSQL protocol

## Problem

psql, psycopg and pgjdbc could not connect. The last two send `BEGIN` in ordinary use, so a listener needs transactions.

## Decisions

The alternatives were rejected by reasoning, not built.

| Question | Options | Choice |
|---|---|---|
| Threads | A thread per connection; Netty with a task queue per connection | Netty, on the node's event loops and tenant executors. An idle connection holds no thread, and a disconnect cancels a running query. Unlike on Flight, a client that stops reading, and a commit, each hold one of the tenant's threads |
| `BEGIN` | Ignore it; allow only inserts; evaluate each statement into one change set | The change set, committed with the union of the read sets at their earliest position. Ignoring `BEGIN` acknowledges rollbacks that undo nothing |
| Reading own writes | Refuse any read of a written table; test the scan's key conditions on the written keys; merge the written rows into scans | The key test, which allows a transfer between two rows and a batch of keyed updates. Merging would remove the error, and needs a plan rewrite with version columns |
| One update before Sync | A transaction like any other; defer Execute until the next message | Deferring. If Sync follows, the statement commits by itself and is evaluated again after a conflict, so autocommit clients do not handle 40001 |
| `TIMESTAMP` | `timestamp`; `timestamptz` | `timestamptz`. The engine converts offsets to UTC, and pgjdbc sends its JVM's offset, so `timestamp` would shift values on a round trip |

## Measurements

Three storage nodes and one Python client shared three cores of a busy machine. The protocols alternated from a cold start, Flight
first, and every run is listed. A load has 200,000 rows of BIGINT, INT, 16 characters and TIMESTAMP, encoded beforehand. A lookup
run is 1,500 queries with a random key as a literal, each one round trip.

| | Flight SQL (pyarrow) | PostgreSQL (psycopg) |
|---|---|---|
| Ingest or CSV `COPY`, thousand rows/s | 169, 453, 902, 889, 1,138, 645 | 304, 496, 601, 672, 833, 738 |
| Median lookup, ms | 9.07, 4.06, 2.95, 2.24 | 3.58, 1.98, 1.56, 2.06 |
