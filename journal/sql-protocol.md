# Flight SQL on gRPC stubs, with stateless handles

## Problem

A node has two cores for about 700 ingest calls and 400 queries a second. Arrow's `FlightService` (flight-core 20.0.0,
read in source) gives every DoPut its own thread until the call ends, builds a `VectorSchemaRoot` per call, and does not
validate offsets or UTF-8. Our rows are `long[]` and `byte[]`, so the vectors would only be copied again.

## Options and numbers

Server CPU per call, summed over Java threads, with one sequential client and no storage behind the service. Ingest is
350 rows of the 13 `order_lines` columns; a lookup returns one such row. Three alternating runs of 4,000 calls after
14,000 for warm-up, on four cores of a busy machine, with a throwaway driver.

| Server | Ingest, µs | Lookup, µs |
|---|---|---|
| `FlightProducer` that discards the batch and returns a constant row | 609, 336, 420 | 307, 222, 286 |
| Ours: IPC messages to and from `RowBatch`, with validation and plan lookup | 263, 385, 279 | 169, 244, 220 |
| Ours, requesting a second message at the start of a DoPut | 382, 222, 301 | (unchanged code) 241, 170, 304 |

Ours was cheaper in two of three runs while doing more; the noise is as large as the difference. The extra request showed
nothing and was dropped. A first attempt with process CPU was useless, because it counted the JIT compiler.

We guessed that decoding would matter. It does not: decoding and validating the 350 rows takes 20-26 µs and encoding them
8-14 µs. Thread handoffs dominate. In a second series, gRPC's `directExecutor` took 155, 176 and 132 µs per ingest against
353, 367 and 276, and 91, 99 and 64 µs per lookup against 232, 228 and 206. It is not used, because catalog reads and
scans may block the transport thread. A non-blocking ingest path could take that gain.

## Handles

A handle is the SQL text plus the bound values, and the tenant always comes from the token. Nothing can leak or expire,
any node can serve it, and a client can skip preparing. The price is sending the text with each execution.

## What the drivers do (from the Arrow Java and ADBC Go sources)

| Behaviour | Consequence |
|---|---|
| JDBC writes milliseconds into a timestamp parameter of any unit | Parameter schemas declare milliseconds |
| Java's `executeUpdate` waits for the response before it ends its stream | A plain update is answered at the descriptor |
| ADBC runs DML as a query and calls DoGet in the background | DML runs in GetFlightInfo, and the ticket carries the count |
| ADBC ignores UNIMPLEMENTED for session actions | They return that status |
| `SqlInfoBuilder` throws on a code it has no value for | Requested codes are filtered first |
| Arrow Java refuses 32-bit and 64-bit decimals, which pyarrow sends | The decoder reads that type itself |

ADBC was not run: its driver could not be installed here.

## Requests with several batches

Writing each Arrow batch under the request's id would drop all but the first as duplicates. Deriving an id per batch
gives up atomicity and validation before writing. We buffer up to 64 MiB and write once.

## Client throughput, as published at d327972

One client, one request at a time, against the test cluster: two storage nodes and three blob servers, with the JVM flags
for short-lived processes. Everything ran on six cores of a 32-core AMD EPYC virtual machine whose load average was about
100, so these are lower bounds. Ranges span three rounds; rows have three or four columns.

```
mvn -pl cli -am test -Dtest=SqlClientsTest -Dsql.timing=true -Dsurefire.failIfNoSpecifiedTests=false
grep rows/s cli/target/surefire-reports/*SqlClientsTest-output.txt
```

| Operation | Rows/s |
|---|---|
| JDBC prepared insert, 1 row a request | 39-49 |
| JDBC batch of 100 rows | 2,800-3,700 |
| JDBC batch of 10,000 rows | 110,000-163,000 |
| pyarrow ingest, 100 rows a request | 3,000-3,900 |
| pyarrow ingest, 100,000 rows a request | 541,000-921,000 |
| JDBC lookup of 1 row with new SQL text | 79-84 |
| Result of 400,000 rows: JDBC; pyarrow | 2.2M-4.1M; 2.5M-3.6M |
| The same through JDBC: sorted on the node; joined | 194,000-365,000; 167,000-322,000 |

Each write waits for one durable commit, so use large batches or many producers.
