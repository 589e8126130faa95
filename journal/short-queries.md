# Lookups and short scans on the network threads

## Problem

In a sale, a lookup cost its group 1.7 ms of CPU and a scan of 100 rows 5.7 ms. The target was 4,000 lookups a second and core, or 250 µs.
**One node reaches it with 48 lookups in flight. A group of three does not.**

The profile of a lookup was flat. Reading the row took about a tenth, no method of ours more than 0.5%, and the kernel's scheduler about a fifth. A lookup caused
13 to 16 context switches: gRPC woke a request thread for the headers and again for the message, each message to a peer woke the thread of a
shared connection, the owner woke a lookup thread, and each of the response's four parts could wake the network thread.

## Method

Three nodes with the production JVM options shared three CPUs of a virtual machine with a blob server, an executor and the client. The tables
had 1.5M UUID keys in 12 shards and 600,000 integer keys in 6, each loaded once and then partly updated twice. Keys were uniformly random, and the client checked the first row
of each result. The figures are the median CPU time of all node threads but the compilers, divided by the queries, so they include the nodes' idle work.

Other work kept the machine's load average at 25 to 70, and the same build's cost varied by more than a factor of two between windows. So both variants ran at once, and the
client alternated between them in windows of 1 to 4 s. Unless two builds are named, a temporary switch selected the variant within the same processes. Compare only within a row.

## Each change by itself

| Change | Load | Windows each | Before, µs | After, µs | Context switches |
|---|---|---|---|---|---|
| All of [short queries](../docs/internals/query-engine.md#short-queries) for `DoGet`; two builds | Lookups, 8 in flight | 4 | 1,229 | 860 | 13.5 to 4.3 |
| | Lookups, 48 in flight | 4 | 824 | 542 | 9.1 to 1.9 |
| | Scans, 4 in flight | 4 | 4,068 | 3,937 | 29.5 to 22.8 |
| Of that: planning and reading on network threads, with a connection for each thread | Lookups, 24 in flight | 8 | 910 | 620 | 7.9 to 2.2 |
| Of that: a connection for each thread | 350 lookups and 6,000 written rows a second, whose cost is included | 18 | 2,274 | 2,107 | 12.4 to 10.1 |
| Binding and `GetFlightInfo` on the network thread | JDBC lookups, 9 in flight | 12 | 2,960 | 2,400 | 23.9 to 12.4 |
| Skipping delta-encoded values by summing packed words | Scans, 4 in flight | 10 | 5,302 | 5,102 | |
| | Lookups, 24 in flight | 10 | 639 | 684 | |

The last two differences are within the noise. Alone, a seek to a random row of a page fell from 4.6 to 1.5 µs at 3 and 10 bits a value, from 4.8 to 2.8 µs at 19 and 27 bits, and from 5.4
to 3.7 µs at 42.

## Against 0.3.0

The newer build also has the commit log and the new key index.

| Load | Windows each | 0.3.0, µs | Now, µs |
|---|---|---|---|
| Lookups, 8 in flight | 7 | 1,898 | 1,509 |
| Lookups, 48 in flight | 7 | 1,211 | 808 |
| JDBC lookups, 9 in flight | 12 | 3,949 | 2,400 |
| Scans, 4 in flight | 7 | 5,706 | 4,361 |
| One node: lookups, 8 in flight | 7 | 481 | 325 |
| One node: lookups, 48 in flight | 7 | 343 | 231 |
| One node: scans, 4 in flight | 7 | 2,226 | 1,958 |

With 48 in flight, the single node's windows ranged from 204 to 249 µs. The client shared its CPUs, and the rate stayed near 3,300 a second, against 3,600 for 0.3.0.

`bench queries --scale 0.1` gave a mean ratio to DuckDB of 1.07, 1.16 and 1.17, alternately with 1.04, 1.16 and 1.07 for 0.3.0. Three earlier runs of 0.3.0 gave 1.14, 1.10 and 1.01. The ranges
overlap, but do not exclude a loss of a few percent.

Latency beside writes is undecided. The first two rows preceded the last two changes.

| p50 / p99, ms | 0.3.0 | Now |
|---|---|---|
| 250 lookups a second beside 5,000 rows/s | 4.0 / 23 | 3.6 / 35 |
| 50 scans a second beside 5,000 rows/s | 8.8 / 41 | 8.4 / 37 |
| 200 lookups a second beside 120 small batches a second; overloaded | 30 / 225 | 27 / 198 |
| 40 scans a second beside the same; overloaded | 49 / 356 | 48 / 395 |

Within one set of processes, lookups on network threads had 2.6 / 9.1 ms against 3.0 / 11.9 ms, at 350 a second beside 6,000 rows/s.

## Options that were not kept

| Option | Result |
|---|---|
| Owners fetch while the coordinator reads the position. It is the commit "Overlap the owners' fetches with the position call" | The position adds a round trip to each query of several owners, so we expected 15% less latency. Scans had 6.5 / 23 ms against 6.3 / 18 at 20 batches a second, and 7.6 / 54 against 7.2 / 29 at 120. Shared CPUs probably make the two added messages cost more than the overlap saves. It may gain where a round trip is long |
| A read that finds an event loop busy goes ahead of its queue | 2.7 / 13.7 ms against 2.6 / 9.1. The slowest 2% of reads waited 0.9 ms for the shards' loop and 7.6 ms for their fetches, and the slowest answers 0.7 ms for the leader's loop |
| A message and a handler for lookups, outside fragments | Not built: a second copy of the read path. Fragments and task groups are a small part of the profile |
| Virtual threads that the network threads carry | Not built. No code would change, but it needs a private API, and a network thread deadlocks on any lock that one of its virtual threads holds |
| Scans on network threads | Not built: hidden rows and unsearched writes make their time unbounded |
| The client sends a lookup to its owner | Not built. It would save an estimated third, but the client would need the key encoding and the placement, and other clients would gain nothing |
| Collector threads below queries while the heap has room | Not built: without a privilege, a thread cannot get its priority back when the heap fills |

## Risk

Whether a read blocks was at first only a prediction, so a block that was evicted after the check, or found damaged, was fetched while the network thread waited. A lookup now
reads its rows before its plan runs, inside `NonBlockingReads`, where each wait of the storage layer abandons the read. A page that the kernel has dropped is still read from the local disk.

## What remains

Netty, gRPC and the kernel now take about half of a lookup. With three nodes, two thirds of the lookups go to another node, and two thirds ask another node for the log's position. Routing in the client and
[read leases](group-log.md) would remove those messages.

A scan spends half of its time in storage, where it loads one page for each column, run and shard. Copying and verifying those pages is 16% of the scan. Less needs checksums for parts of a page.

## Wrong guesses

- The first profile ran on nodes with only the first compiler and the serial collector, which `bench run` selects for a short workload on up to four CPUs.
