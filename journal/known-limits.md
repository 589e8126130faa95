# Triage of the failures and limits that were known in 0.2.0

Each row says whether it breaks a promise of the project's brief or of the manual, and gives its state in 0.3.0. A missed speed
target is not a bug, nor is a limit of the design that contradicts no promise. The states come from the records of the fixes;
nothing was run for this triage, and the figures are from 0.2.0 or earlier unless the state gives them. The README has the
[known issues](../README.md#known-issues).

## Observed failures, documented limits and weak checks

| Row | What | Breaks a promise | State |
|---|---|---|---|
| 1 | One tenant's extreme load ended a node, out of heap | Yes: tenant isolation | Several such exits are fixed, and [takeovers are limited](bugs/takeover-of-long-keys-exhausts-heap.md). Four runs of 30 minutes had no exit; this one's cause is unconfirmed |
| 2 | With a full backlog, the p99 of aggregations rose by up to 16% | Yes: p99 within 10% | Open; not measured again |
| 3 | A partitioned blob leader stalled requests for up to 4.0 s | Yes: gaps of 2 s | A [likely cause](bugs/slow-sync-prevents-election.md) is fixed; the promise check passed on 16 nodes of one machine |
| 4 | Two rejoining nodes stalled requests for up to 5.3 s | Yes: gaps of 2 s | [Fixed](bugs/balancing-exceeds-backlog-bound.md); the promise check passed on 16 nodes of one machine |
| 5 | A node with the default heap froze for up to 8 s | Yes: gaps of 2 s | [Fixed](bugs/default-heap-freezes-node.md); the promise check passed on 16 nodes of one machine |
| 6 | Once, a new scheduler never caught up, at ten times the brief's scale | No: beyond the promised scale | Not examined |
| 7 | At that scale, the largest tenant had its share in 88.9% of samples | No: the brief's scale passes | Speed target |
| 8 | With 300M rows and a cache of a quarter of them, 5 full aggregations a second never finished | No: the load exceeds the network | Limit of the design |
| 9 | The in-memory flash sale fails at 5.2 times its rate | No: no promise names that rate | Speed target |
| 10 | After a log leader's failure, writes took 1.56 s and reads 5.86 s (targets 1.5 and 4 s) | No: within gaps of 15 s | Speed target |
| 11 | After a takeover of 300M uncached rows, scans lagged for over 3 minutes | No: shards were served after 8.3 s | Speed target |
| 12 | Rows of 58 MiB stall a node for 1.1 s, and another tenant's request for up to 18.1 s; reserved memory is often not within 20% of the live | Yes: tenant isolation, memory accounting | The [accounting](bugs/live-memory-exceeds-reservations.md) is fixed. The [stall](bugs/large-writes-stall-node.md) is open |
| 13 | A split group stalls queries for up to 13.6 s, and one side answers `UNAVAILABLE` | No: within gaps of 15 s | Limit of the design |
| 14 | A two-hour run missed its scan latency, and its files and threads were not shown to level off | No | Speed target; the growth was not examined |
| 15 | Another tenant's heavy queries raise lookup p99 up to 3.1 times | No: tenants share the CPU | Speed target |
| 16 | Very small decimal quotients lost digits; a quotient of a sum above 1e20 overflows | Yes: correct results | [Fixed](bugs/small-decimal-quotient.md): it is an error. The [overflow](bugs/large-quotient-overflows.md) needs a cast |
| 17 | An outer join without an equality is a nested loop | No | Limit of the design |
| 18 | A test machine was lost once, without explanation | Unknown | Not examined |
| 19 | Three single slow events: a write p99, a probe, and a pool that grew in 39 s on an overloaded machine | No | Speed targets; not examined |
| 20 | A blob body has two copies for its first minute | No: one disk may be lost | Limit of the design |
| 21 | `--trust-data-directory` on an old disk can lose writes | No: an operator's override | Limit of the design |
| 22 | Retention dropped live days if clocks were ahead | Yes: no lost row | [Partly fixed](bugs/wrong-clock-drops-live-days.md); open if every clock is ahead |
| 23 | MinIO accepts `If-Match` on a missing key; S3 Express has one zone; Amazon S3 is untested; a copy of a bucket in use is no backup | No: documented requirements | Limit of the design |
| 24 | Ratis has safety defects that only local wrappers cover | No loss is known | Not examined |
| 25 | An abandoned attempt can apply after a final error | Yes: a final error changes nothing | [Fixed](bugs/abandoned-attempt-applies-after-final-error.md), except for a call without `attempt_number` that its client leaves open |
| 26 | `UPDATE` and `DELETE` silently skipped concurrently changed rows | Yes: correct results | [Fixed](bugs/skipped-rows.md) |
| 27 | A repeat can apply twice after a day, with other content, or on a recreated table | No: outside the promise for repeats | Limit of the design. A completed statement's repeat now [returns its first result](bugs/sql-rerun-stops-at-completed-statement.md) |
| 28 | With a version column, a late change revives a key after its tombstone has expired or was truncated | No: documented retention | Limit of the design |
| 29 | Writes are atomic only per shard and part; a statement without a request id cannot be resumed | No | Limit of the design |
| 30 | Arrow's own JDBC driver changes data silently | No: only `jdbc:mergepool:` is promised | Upstream; not examined |
| 31 | Timestamp offsets convert to UTC, `VARCHAR(n)` has no limit, and `DECIMAL` is `DECIMAL(18, 2)` | No: documented | Limit of the design |
| 32 | A compromised executor can reach every tenant's data | No: listed as not provided | Limit of the design |
| 33 | Metrics show tenant names without a token; one tenant could use all connections | The connections: tenant isolation | The connections are [fixed](bugs/one-tenant-uses-all-connections.md); the rest is a limit of the design |
| 34 | A dropped column's values, a stopped node's cache and a deleted tenant's names remain | No: documented, with procedures | Limit of the design. Leaks beyond it are fixed, in [tombstones](bugs/dropped-column-stays-in-tombstones.md), the [cache](bugs/deleted-tenant-values-stay-in-cache.md) and the [log](bugs/deleted-tenant-rows-stay-in-log.md) |
| 35 | A blob server that restarts while another is down waits for it | No: two faults at once | Limit of the design |
| 36 | A takeover exceeds the backlog bound, and a shard that does not fit is unreadable | Yes: the backlog bound | [Fixed](bugs/takeover-exceeds-backlog-bound.md) for the loss of one member, and for an [absent owner](bugs/leader-change-exceeds-backlog-bound.md); open for several losses |
| 37 | A query in flight can fail at a stop, an owner's failure or under memory pressure, and a new one can be refused | Yes: a query finishes on its snapshot | Fixed for a [graceful stop](bugs/graceful-stop-fails-query.md) and within a tenant's memory share; [the rest is open](bugs/query-in-flight-fails.md) |
| 38 | A slow blob leader slows every request; a short pause or store outage costs a node its shards or its reads | In part: a slow store must serve | Fixed for a [slow store](bugs/slow-store-link-stops-group.md), an [outage of writes](bugs/write-outage-revokes-leases.md) and a [hung disk](bugs/stalled-leader-disk-stops-service.md); the rest is a limit of the design |
| 39 | For 25 hours after an upgrade from 0.1.0, the repeat of an earlier batch is refused | Yes: repeats return their result | [Open](bugs/repeats-around-an-upgrade.md): version 1 stored only the last number. The period now [ends](bugs/version1-producer-never-expires.md) on a quiet table |
| 40 | Small delta merges are not preempted, and a tenant has a share in each group | Not shown: fair share in 30 s is at risk only by inference | A preempted small merge is now interrupted after 10 s; a share in each group is a limit of the design |
| 41 | Ratis may deadlock at a stop until a timeout of 30 s, or delay an append by 175 ms | No | Upstream; not examined |
| 42 | A blob server exits without its disk reserve, and a single one needs a flag after a power loss | No: documented | Limit of the design |
| 43 | `smoke.json` has little margin for its drain on two cores | No: a test | `bin/test` passed on two cores at 09b6f932, in 39 minutes (one run) |
| 44 | The promise checker accepted the refusal of row 39 | No: a test | Restored ([review](weakened-tests.md)) |
| 45 | The backlog bound of the 300M-row workload was raised tenfold | No: a test | Still weaker ([review](weakened-tests.md)) |
| 46 | No answer at 300M rows was checked, and `bench isolation` checks 1 aggregate in 50 | No: a test | Open ([review](weakened-tests.md)) |
| 47 | `bench faults` allows the backlog that a takeover adds | No: a test of row 36 | The allowance is removed |
| 48 | `bench faults` found an under-reported backlog, and the fix was unproven | Yes: the backlog is never under-reported | That cause has a test ([review](weakened-tests.md)). A node that no log leader answers cannot know its backlog, and marks it as stale |
| 49 | The method of `bench isolation` changed after undecided runs | No: a test | The limit is unchanged ([review](weakened-tests.md)); not run again |
| 50 | `LimitsTest` allowed 8 MiB instead of 1 MiB | No: a test | Partly restored: new tests have the earlier ratio and the node's limit |
| 51 | The simulation accepts `NOT_FOUND` for a dropped shard | No: a test | As strict ([review](weakened-tests.md)) |
| 52 | The store contract allows a failed condition after a retry; blob tests run sequentially | No: a test | As strict for the store ([review](weakened-tests.md)) |
| 53 | A test of verification runs a query after its drain | No: a test | Still weaker in one point ([review](weakened-tests.md)) |
| 54 | The DuckDB comparison ran one seed instead of three; two other comparisons are not in the repository | No: a test | The three seeds are restored |
| 55 | `bench fairness` runs fewer trials at once, and the Kubernetes check was relaxed | No: a test | Still weaker ([review](weakened-tests.md)) |
| 56 | The promise checker repeated every refused write | No: a test | Restored; each fault still occurs once ([review](weakened-tests.md)) |
| 57 | The simulation omits threads, gRPC, the catalog and SQL, and its default seeds miss some rule removals | No: a test | Limit of the design |
| 58 | Some tests are skipped without their tools; Amazon S3, ADBC, the image and a real kubelet are untested | No: a test | Not examined |
| 59 | "Log slot is missing" was logged for an intact log | No: nothing was lost | [Fixed](bugs/false-missing-log-slot.md) |
| 60 | A node's backlog reached 2.1 times its bound | Yes: the backlog bound | Two causes are fixed: a [change of leader](bugs/leader-change-exceeds-backlog-bound.md) and [balancing](bugs/balancing-exceeds-backlog-bound.md) |
| 61 | `bin/test` timed out twice on two cores | No: a test | Did not recur (row 43) |
| 62 | A JDBC timeout appeared as "Failed to close streams", in unreleased work | No: never released | [Fixed](bugs/jdbc-hangs-on-silent-node.md) |

## Exceptions that the manual had added to its promises

| Row | What | Breaks a promise | State |
|---|---|---|---|
| N1 | The 10% bound on p99 was claimed only for writes and lookups | Yes: p99 within 10% | Open (row 2) |
| N2 | That bound was measured with a backlog of 1M rows, where the default bound is 20M | Not shown either way | Not examined |
| N3 | The in-memory sale fails at 1.25M rows/s, and 48 nodes miss the p99 limits | No: no promise names that rate | Speed target |
| N4 | Tenants share the CPU, the cache and the garbage collector | No | Limit of the design (row 15) |
| N5 | One tenant's extremes ended a node, and rows of 58 MiB stall one | Yes: tenant isolation | Rows 1 and 12 |
| N6 | Some faults stall requests for longer than the gap limits | Yes: gaps of 2 s | Causes are fixed (rows 3 to 5); not measured again on separate machines |
| N7 | A query in flight is cancelled under memory pressure | Yes: a query finishes on its snapshot | Open (row 37) |
| N8 | It also fails at an owner's failure, a revoked lease, a stop, or its time and memory limits | Yes, except for the configured limits | [Fixed](bugs/graceful-stop-fails-query.md) for a graceful stop; the rest is open (row 37) |
| N9 | Queries are refused on a cold cache, on an unloaded shard, or behind an equal aggregation | The unloaded shard: the backlog refuses only writes | Fixed for the loss of one member (row 36); the others are limits of the design |
| N10 | A takeover, an absent owner or one large write exceeds the bound or a share | Yes: the backlog bound | Row 36; the one write is a limit of the design |
| N11 | Atomicity and snapshots are per shard | No | Limit of the design (row 29) |
| N12 | `UPDATE` and `DELETE` skip concurrently changed rows | Yes: correct results | [Fixed](bugs/skipped-rows.md); rows that match only after the statement's selection are a limit of the design |
| N13 | A final error does not cover an abandoned attempt, or one before a token rotation or rename; a large ingest may leave a prefix | Yes: a final error changes nothing | Partly fixed (row 25). The Java client [reports an unknown outcome](bugs/final-error-after-abandoned-attempt.md), and a rename gives [`PARTLY_APPLIED`](bugs/partly-applied-is-not-final.md). The prefix is a limit of the design |
| N14 | Repeats are recognized for 24 hours and refused after a rename, drop or upgrade; JDBC does not retry | After an upgrade (row 39) | Open for that. [Fixed](bugs/sql-rerun-stops-at-completed-statement.md) for completed statements; the rest is a limit of the design |
| N15 | With a version column, a late row is ignored or revives a key; a late expired row is visible for an hour | No: documented semantics | Limit of the design (row 28) |
| N16 | Two copies of a new body, one zone in S3 Express, MinIO's `If-Match`, no run on Amazon S3 | No | Limit of the design (rows 20 and 23) |
| N17 | Fresh reads need clock rates within 4%, and a clock that advances in a pause | No: a stated assumption | Limit of the design |
| N18 | A restarted blob server waits for all others, and a slow leader slows every request | No | Limit of the design (rows 35 and 38) |
| N19 | Small merges are not preempted, shares are per group, and the large runs are synthetic | Not shown | As row 40; the rest was not examined (row 7) |
| N20 | The three-minute merge is a delayed small one; an executor slot can exceed 512 MiB; Kubernetes ran on a stand-in kubelet | No: limits of the checks, and a documented excess | Not examined |
| N21 | Tenant names in metrics, an executor's access, dropped columns' values, Arrow's JDBC driver | No | Limit of the design (rows 30 and 32 to 34) |
