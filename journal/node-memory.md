# One owner of a node's memory

## Problem

Six budgets, each a fraction of the heap, added up to 115%, and several structures had none. Legal input of one tenant
ended nodes with OutOfMemoryError or took all of a shared budget.

## Decisions

**A share is a multiple of what is free.** An equal split needs the set of active tenants, and leaves a lone tenant either
a fraction of an idle node or all of it. With "hold at most k times the free space", admission reads two counters and
something is always left. k is 2 for requests. It is 16 for the backlog, where the isolation promise covers 80 to 100% of
the bound and a lone tenant in a sale should lose little of it.

**Memtables do not count toward the share of requests.** If they did, a tenant at the byte bound of a 3 GiB heap would
have 190 MiB for all its statements.

**Count strings in full.** Keeping dictionaries all the way was the alternative. It has no bound: each chunk of a batch
copies the entries, and clustering and decoding expand them. So writes and delta files state their expanded size, and
a takeover decides from the manifest whether a shard fits.

**Concatenate delta files instead of raising the file bound.** 400 shards flushed every 10 s for 2.8 hours are 400,000
files, which a takeover would have to read and every manifest write would list.

**An unloaded shard reopens by releasing itself.** Loading in place would have made the table of an owned shard
replaceable. A release and a claim cost two manifest writes in a rare case.

**The node sets its own soft heap limit.** The flag takes bytes, so an options file cannot hold it, and only the local cluster
passed it. It can be changed at run time. Pre-touching stays a deployment's choice: by default it would take half of a
developer's machine for each node.

[tenant-concurrency.md](tenant-concurrency.md) continues with threads, event loops and garbage.

## Wrong guesses

| Guess | What `bench extremes` showed | Change |
|---|---|---|
| A message takes its own size in direct memory | 32 writers of 31 MiB batches exhausted 921 MiB while at most 307 MiB was reserved. A 16 KiB frame keeps its whole read buffer allocated | Frames of large uploads are copied, and admission also reads the JVM's counter |
| An early error frees the request | gRPC's server stops reading without a reset, and its Java client keeps the unsent part. The client ran out of 8 GiB | The server sends RST_STREAM(NO_ERROR) |
| No reader touches the keys of merged rows | Ordered scans tested keys 64 rows at a time, before masking | They mask first |
| A class histogram is a harmless way to measure the live heap | With a wide table it paused a node for over a second, and the other tenant saw two failed probes | The live size comes from a concurrent collection |
| Only memory needs isolation | `CREATE TABLE` with 4,096 shards queued its manifests ahead of the lease renewal, and the node was fenced | Requests for shards take 48 threads of a pool and take turns by table |

## Earlier measurements

These are of version 0.1.0, before the key index and the changes above.

### Cost of a write

CPU time per row to resolve, publish and install, on one core of a shared AMD EPYC virtual machine. The benchmark has 16 shards, 13 columns, batches of 40 and 75% updates. The cells are three runs.

| Key | ns per row |
|---|---|
| Date and integer | 930, 1,062, 1,095 |
| Random integer | 1,075, 1,085, 1,125 |
| String of 28 bytes | 1,535, 1,636, 1,942 |

```
mvn -q -pl engine -am test-compile && bin/build
java -XX:+UseTransparentHugePages -cp 'storage/target/test-classes:build/lib/*' io.mergepool.storage.WritePathBenchmark composite 40 4
```

`OpenBenchmark`, started in the same way, opens a shard of 60M keys in four overlapping runs and 1.25M backlog rows in 5.3 to 5.8 s on two cores, with an empty cache and 20 ms of store latency.

### The default bound of 20M rows

**Give a node with this bound a fixed, pre-touched heap of 9 GiB** (`-Xms9g -Xmx9g -XX:+AlwaysPreTouch`). With order lines, a heap of 8 GiB reaches the byte bound at 19.8M rows.

#### Ten minutes with the pool down

```
bin/mergepool bench run workloads/pool-outage.json --role-jvm-option storage_node=-Xms9g \
  --role-jvm-option storage_node=-Xmx9g --role-jvm-option storage_node=-XX:+AlwaysPreTouch
```

One node takes 40,000 rows/s, reaches the bound after 499 s, and refuses writes until the pool returns. The backlog is then merged within 25 s. The whole cluster shares a virtual machine with 8 AMD EPYC cores, and the node uses ZGC, the default. In this one run, all 149,841 checked answers were right.

| Heap | Highest heap use after a major collection | Peak resident memory | Longest pause | p99 of lookups, range scans, aggregates, group-bys |
|---|---|---|---|---|
| 9 GiB | 1.35 GiB | 9.7 GiB | 0.11 ms | 9.6, 11, 15, 30 ms |

A major collection took 0.2 to 0.4 s throughout the outage, and no allocation stalled. Three quarters of this workload's rows are superseded or tombstones by the end, and clustering frees their values. A backlog of inserts alone would keep about 2.6 GB; the byte bound counts every row in either case.

