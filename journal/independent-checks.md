# Independent checks since 0.4.0

Each check was made by a model tester who had written none of the code, on real processes of a busy machine, so none judged latency. The table counts new bugs.

| Code | Subject | Lost data, wrong answer or leak | Hang or starvation | Other broken promise | Of these, regressions |
|---|---|---|---|---|---|
| c9f7edbc | The core, with 59,000 recorded operations under faults | 1 | 3 | 0 | |
| c9f7edbc | Clients and SQL | 3 | 0 | 2 | |
| c9f7edbc | The operator's tools, the pool and the store | 2 | 0 | 2 | |
| 66847159 | The fixes of values and clients | 3 | 0 | 1 | 4 |
| Up to 68f4a6a6 | The fixes of the catalog, repeats and cancellation | 2 | 0 | 2 | 1 |
| f386b5cf | The fixes of stored objects and bulk admission, with upgrades from 0.2.0 to 0.4.0 | 0 | 1 | 0 | 1 |
| 18102d4c | The second fixes of values, `load` and cancellation; an outdated catalog replica | 2 | 0 | 1 | 1 |
| 18102d4c | The fixes of memory, on nodes and executors | 0 | 0 | 0 | 0 |
| cd3019b5 | Assemblers and the leader's lease, with 180,000 operations under 88 faults | 0 | 0 | 2 | 2 |
| f5b2e8dc | The short lease, handovers, slow uploads, and writes beside a bulk commit | 0 | 0 | 0 | 0 |
| 9ef474eb | Overload and faults at the peak, with 75,000 operations at up to 1.4M rows/s under 22 faults | 1 | 1 | 1 | 0 |
| 9ef474eb | Several streams, groups of up to 17 nodes, and 478 rounds of writes above 64 MiB beside other operations | 0 | 1 | 0 | 0 |
| 9ef474eb | Clients, connectors, the operator's tools and upgrades | 2 | 1 | 2 | 2 |
| 7c429480 | The fixes of partition drops, damaged shards, shared subplans and unread results | 0 | 0 | 0 | 0 |
| Up to b8cd3657 | The queue of writes, the handover of the access history, error codes, short reads and backlog shares | 2 | 0 | 0 | 2 |
| b9e363cd to ac040359 | The core, with 152,000 operations under 132 faults: expiry of tombstones and ids, a full store with handovers, and ingest storms of up to 1.1M rows/s | 1 | 0 | 0 | 1 |
| b9e363cd | The pool, the dashboard, reservations, backup and restore, and merges of three minutes | 0 | 0 | 2 | 2 |
| b9e363cd | The manual, SQL against PostgreSQL, drivers and `load`. It also found 13 false or incomplete sentences | 1 | 0 | 0 | 1 |
| Up to 8a75fe2f | The fixes of early partition drops, handovers, ties, earlier loads and scripts | 1 | 0 | 0 | 1 |
| da10bb92 | The fixes of large records, drop markers, backlog shares and nodes without the pool | 0 | 0 | 1 | 1 |
| ab73f78f | [The last check](#the-last-check), and the last fixes. Its three finds each ended a node | 0 | 0 | 3 | 0 |

The second of those checks forced only about five faults under a short lease, and only read the write throttle, the Java client's changes and the blob server's. Neither had three blob servers or several streams.
The simulation found one more [wrong answer](bugs/handover-revives-dropped-rows.md), which a tester then showed on real processes.

## Leads

Seen once or read, and not reproduced.

- One sample of `bench extremes` had 42% of the heap unreserved, 3 s after a `DROP TABLE`.
- After a restore to a store without CRC32C checksums, each metadata read of an old base file may download the whole object.
- An aborted bulk commit deletes staged files that an executor may still read, which fails only an attempt of its own sort.
- After a kill of all nodes under 1,200 retrying writers, with all roles on 6 cores, a tenant with ingests of 400 KB had its throughput back about 50 s after their restart, and one ingest took 94 s. The nodes needed about 21 s to join, and up to 25 s more to replay and resolve its shards. The leader also says "no node serves shard" for an owner that has not fetched for 0.5 s.
- Beside a restarting peer, a slow node stopped writes for 12 to 15 s.
- With heaps of 768 MiB and an overload, most rows bypassed the assemblers. No metric counts the records that they return.
- In two runs, an executor or a node stopped gracefully without a signal from its script. The node's exit code was that of SIGHUP.
- Seed 559 at da4b575e made no progress. Later traces differ.
- Cold bursts of 3,600 to 5,000 writers on the nodes' CPUs caused two needless leader changes, and stalled a quiet tenant for 7 to 11 s.
- A nested query of 4.6 KB on tables of 7 rows had a plan of 12,855 lines, and took 16 s on busy CPUs.
- A node that is cut off from the store and its peers, but not from the scheduler, may still have its backlog counted twice.
- A product with a float parameter keeps only the documented 20 decimals, so `p * ?` with 1e-30 is 0, as in 0.4.0. With the literal `1e-30` it fails. The text `'-0.0'` loses its sign in a cast and in `COPY`.
- A feed was refused for 52 s in one overload with `ADD COLUMN` every 8 s, large writes and two pool slots. It did not repeat.
- `table verify` of 1,000 shards took over 120 s on busy CPUs. A late `pool cap` might survive two failovers, and `pool unreserve` answers `NOT_FOUND` without fencing an unanswered `reserve`.
- The completion of an interrupted `load` of 0.2.0 depends on that release's ledger, so one more rerun may store everything again once that has expired, 25 hours after the upgrade.
- The rerun of an interrupted script cannot pass an outdated query if a longer script has used its producer id.
- Seed 1258 at 68f4a6a6 found the stream's record absent. Two bugs of the record's copy were fixed afterwards, but later traces differ.

Two leads were settled by reading, and are no bugs:

- `SELECT 1` with a rotated token, on a node that has just resumed. It reads neither a table nor the catalog, so the node's replica decides, until that has the rotation and closes the connection. Every other outcome is confirmed by the leader.
- A query at a position before a partition drop on a full store, after a takeover. A new owner's history starts after its replay, so the query is restarted, as `ReadPositionTest` shows. Reading that code found [a loss](bugs/early-drop-loses-later-rows.md).

## The last check

At ab73f78f, on 8 reserved CPUs, once each. Only the fix of its own finds, 3c2b3bd9, changed the product afterwards. No record had a violation.

| Record | Operations | Faults | Longest gap of writes, queries and merges, s |
|---|---|---|---|
| Mixed faults | 20,357 | 13 | 1.4, 3.4, 11 |
| Expiry, with clock steps | 14,076 | 23 | 4.1, 8.4, 28 |
| A store that was full for up to 47 s | 18,509 | 4 | 41.4, 2.7, 47 |
| Peak ingest | 49,272 | 4 | 2.9, 3.8, 15 |

Where the limit is 2 s, the longest gap was 0.73 s. In an ingest storm, the slowest write of the quiet tenant took 3.4 s, and that of the busy one 39 s.

It did not cover installs and fencing as such, the 10% promise, fair shares, most of SQL, the Java client, `load`, security, backups, upgrades, power loss or Kubernetes.

## The brief's failures with real merges

At b9e363cd, on 4 busy CPUs, with executors that were throttled by signals. In each of three runs, 2% of the input changed, one result was installed, and no row differed from the reference. The longest single attempt took 120 s.

| Rows of the job | Time over all attempts | Longest time that another tenant was below its share |
|---|---|---|
| 7.8M | 199 s | 0.8 s |
| 7M | 181 s | 7 s |
| 7M | 187 s | 4 s |

In one run with 9,955 waiting jobs on 15 executors, two other tenants had their shares within 0.6 s. The pool then shrank to 6 busy executors without a missing input, and 56 checks were right.
That script printed a failure, because its last `table verify` exceeded its timeout.

## Earlier reproductions

At 18102d4c, 117 scripts for bugs of earlier releases ran once each, and 112 passed. None showed its bug. Four ended in an error as they do on 0.4.0, because their trigger no longer exists. The fifth
cannot find values in the cache, whose index blocks are now masked; a copy that unmasks them passes. The ten scripts for the unchanged blob service did not run.

At f2b545fc, the 62 scripts for the losses, wrong answers, leaks and crashes of 0.4.0 ran once more, and all passed. Each had passed three times in a row after its own fix.

For 0.5.0, all 225 scripts ran once, on busy CPUs, and **219 passed**.

| Scripts | Commit | Passed | Others |
|---|---|---|---|
| 127 for earlier releases | 3d98a03c | 122 | The same five ended in an error, and none showed its bug |
| 98 for 0.4.0 | ab73f78f | 97 | `v4_limits/conflicting_updates_stall_log_leader` failed on a query gap of 4.6 s (limit 2). Alone on 8 reserved CPUs at 4c405ee6 it passed, with 1.5 s for writes and 1.1 s for queries |
