# The client and `load`

## Telling a paused node from a slow query

A paused process keeps its connections open, and gRPC's keepalive interval cannot go below 10 s. A short deadline on every call would end legitimate long queries. So a call that has been silent for 250 ms triggers one probe per node, a call to a method that does not exist: any response shows that the process runs, and a second of silence fails the waiting calls over.

The client sends Flight's protobuf messages itself, not through `FlightClient`, so that it encodes a batch once for all attempts and can wait with a timeout. The two were not timed against each other.

## A rejected file loads nothing

A write is atomic only per shard and batch, so `load` checks the whole file first. It stages the converted rows on disk, because parsing twice would double the CPU time and could not read a pipe. Batches then go one at a time: parallel batches would reorder rows with the same key, and a failure would not leave a known prefix.

Mistakes found by tests:

- The table's columns came from `SELECT * ... LIMIT 0`, in which every column is nullable. A missing key in the last line was caught only by the server, after 106,496 rows had loaded. They now come from Flight SQL's table metadata.
- A file with a space after each comma loaded its text with leading spaces. The header now shows whether the space belongs to the delimiter.

## Speed

Seconds to check and stage 3 million rows of 13 columns (CSV 493 MB, JSON Lines 1,025 MB, Parquet 195 MB). These are single runs on a busy 32-core machine, the first under a profiler, so only large differences count:

| Change | CSV | JSON Lines | Parquet |
|---|---|---|---|
| One thread; dates through regular expressions | 12.9 | 14.7 | 5.5 |
| ISO dates and times parsed directly | 7.6 | 7.2 | 6.0 |
| Conversion on three threads, in chunks | 3.0 | 5.2 | 3.8 |

Sending now takes most of the time, and the client is idle for most of it: each 16 MiB batch waits for decoding, forwarding and the WAL in turn. Lanes by key hash would overlap these and keep each key's order, at the price of the known prefix; they were not built. [The last section](#command-times-as-published-at-d327972) has the totals.

Printing a large result has a flat profile (boxing, number and time formatting, CSV quoting) and was left on one thread.

## Command times, as published at d327972

Wall time of whole commands against a default local cluster, on an idle virtual machine with 32 AMD EPYC cores. The large table has 3 million rows of 13 columns, 493 MB as CSV. Ranges cover three runs; the others ran once.

| Command | Seconds |
|---|---|
| `cluster start` | 10.2; 21.6 on two cores |
| `demo`, on two cores | 44 |
| `sql "VALUES (1)"` | 1.2 |
| `load`, 8 rows | 1.4 |
| `load`, large CSV | 8.8 to 12.0 |
| `load`, large JSON Lines | 10.2 to 10.7 |
| `load`, large Parquet | 9.5 to 10.2 |
| `sql "SELECT * FROM t"`, large table, as `csv`, `json`, `table` | 7.1, 7.2, 9.0 |

The first run of each command takes about 2 s longer, because it stores its parsed classes beside the jars.
