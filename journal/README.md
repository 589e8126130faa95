# Journal

Each entry records a design decision as it was made: the problem, the options with their numbers, and what failed. Entries are not
updated when the code changes; [docs/internals](../docs/internals/README.md) describes the present. [bugs/](bugs) has one record for each bug.

## Commits and reads

- [A log for the group](group-log.md)
- [Copies and identity of the log's objects](log-object-copies.md)
- [Trimming the log beside a shard that no node can open](section-archives.md)
- [Positions that identify their history](log-continuity.md)
- [Group commit](group-commit.md)
- [One log stream for each tenant](home-streams.md)
- [Atomic admission of blind writes](atomic-admission.md)
- [Reading all shards at one commit position](read-positions.md)
- [A leader's lease that outlasts a store stall](lease-witnesses.md)
- [Dropping repeats at the stream's leader](deduplication-index.md)
- [Statements as one query and one commit record](statements-as-records.md)
- [Conflicts of statements at the leader](statement-conflicts.md)
- [Snapshots that outlast a term](access-history.md)
- [Many statements of one row](point-statements.md)
- [Bulk commits](bulk-commits.md)
- [Admission of bulk commits](bulk-admission.md)
- [Writes beside the preparation of a bulk commit](bulk-overlap.md)
- [Seeds with frequent bulk commits](bulk-simulation.md)
- [One queue for statements, transactions and bulk commits](write-queue.md)
- [Claims on a tenant's memory share](memory-claims.md)
- [Tenant catalogs in the log](catalog-in-the-log.md)
- [Confirming the catalog replica](confirmed-catalog.md)
- [ALTER TABLE without rewriting files](schema-changes.md)
- [Dropping partitions, truncation and retention](partition-drops.md)
- [Version column](version-column.md)
- [The commit log on separate machines](commit-log-at-scale.md)
- [Where the sale's time goes at full size](time-at-full-size.md)
- [Taking a busy stream's rows off its leader](slot-assemblers.md)

## Ownership and failover

- [Remote compaction and the swap protocol](swap-protocol.md)
- [Catalog and placement](catalog-and-placement.md)
- [Fencing a node that resumes](node-fencing.md)
- [Shortening a storage node's failure and return](node-failover.md)
- [Replacing a leader or owner whose uploads stall](upload-health.md)
- [Changes of leader without a fault](false-leader-changes.md)
- [Large records beside small ones](large-records-in-the-log.md)
- [Retries of store requests](store-retries.md)
- [A takeover reserve that follows the load](takeover-reserve.md)
- [One rule for backlog shares](backlog-shares.md)
- [One revocable room in place of credit and overcommit](revocable-credit.md)
- [A short lease for busy nodes, and a takeover without the replay's wait](short-lease.md)
- [Queries and installs of a new owner at the peak](takeover-visibility.md)
- [Moving a busy shard without stopping its queries](shard-handover.md)

## Storage and files

- [Read path](read-path.md)
- [Write path of the engine](write-path.md)
- [Key indexes and stored visibility](key-index.md)
- [Searching written keys through small leaves](key-search.md)
- [The block cache](block-cache.md)
- [Batch encoding on the write path](batch-encoding.md)
- [Page compression](page-compression.md)
- [Pages of mostly NULL columns](sparse-columns.md)
- [Parquet conformance](parquet-conformance.md)

## Merges and the pool

- [The merge kernel](merge-kernel.md)
- [Merge policy](merge-policy.md)
- [Overlapping short merges](merge-overlap.md)
- [Fair shares: what decides who waits](fair-share.md)
- [One fair share for a tenant of several groups](region-share.md)
- [Preemption by checkpoint, or short jobs](preemption.md)
- [Autoscaling on outstanding work](autoscaling.md)
- [Executors on Kubernetes](kubernetes.md)
- [Scheduler failover without durable state](scheduler-failover.md)
- [The scheduler at ten times the design scale](scheduler-scale.md)
- [Pool-related work on a node, and stored bytes](pool-work-on-nodes.md)
- [Reservations and usage in the bucket](pool-records.md)
- [Which nodes the scheduler expects](expected-nodes.md)
- [Each step of a job against slow, hung and damaged parts](job-step-faults.md)
- [A node that only its peers can reach](pool-partition.md)
- [Merges that outlive a partition drop](merges-across-drops.md)
- [Staggered merges of key ranges](staggered-merges.md)
- [Merges of runs yield while the store is slow](run-merge-throttle.md)
- [Writes yield to queries on overloaded CPUs](write-throttle.md)
- [Lightly written shards](lightly-written-shards.md)

## SQL and clients

- [A planner of our own replaces Calcite](sql-planner.md)
- [One columnar query engine](query-engine.md)
- [Joins and aggregations on several nodes](distributed-joins.md)
- [Lookups and short scans on the network threads](short-queries.md)
- [A DECIMAL column without a declared scale](decimal-without-scale.md)
- [Exact numbers in every spelling](exact-numbers.md)
- [Date parameters in the client's time zone](client-dates.md)
- [Flight SQL on gRPC stubs, with stateless handles](sql-protocol.md)
- [The PostgreSQL protocol](postgres-protocol.md)
- [A JDBC driver that is exact or throws](jdbc-driver.md)
- [The client and `load`](client-and-load.md)
- [Local cluster and command start-up](local-cluster.md)
- [Errors of conditional subqueries as values](deferred-errors.md)

## A node's CPU and memory

- [One owner of a node's memory](node-memory.md)
- [The log leader's memory](leader-memory.md)
- [The log leader's work for waiting records](leader-fairness.md)
- [An audit of a node's buffers](memory-audit.md)
- [One tenant's concurrency](tenant-concurrency.md)
- [Storage node throughput](node-throughput.md)
- [A node's CPU for each ingested row](ingest-cpu.md)
- [A node's busiest thread, and its CPU for each row](node-cpu.md)
- [A node's latency and CPU in the large sale](sale-latency.md)
- [The large sale at multiplier 13](sale-at-13.md)
- [The bytes that a sale moves through the store](store-bytes.md)
- [The blob server's disk under a full sale](disk-priorities.md)
- [Write latency in the flash sale](write-latency.md)
- [Thread scheduling and hand-offs on the request path](thread-scheduling.md)
- [Isolation for aggregations that never repeat](unrepeated-aggregations.md)

## The blob service

- [Blob service and S3 client: the cost of a request](blob-data-path.md)
- [Blob service: restarts on empty and old disks, and what Ratis does not do](blob-recovery.md)
- [A blob server's failure and return](blob-failover.md)
- [Defects of Ratis 3.3.1](ratis-defects.md)

## Testing

- [What the simulation found, and whether it can find anything](simulation.md)
- [The cost of a simulation seed](simulation-cost.md)
- [The simulation's long runs for 0.5.0](simulation-runs.md)
- [Safety rules as named switches](safety-rule-switches.md)
- [Rule removals that were found late](rule-removal-seeds.md)
- [An independent check of the promises](promise-check.md)
- [Checking one commit order from outside](history-checker.md)
- [The load generator, the checker and the fault benchmark](benchmark-harness.md)
- [The backlog bound in `bench faults`](backlog-bound-check.md)
- [Field bugs as tests](field-bugs.md)
- [Why the comparison with DuckDB missed the wrong answers of 0.2.0](repeated-query-comparison.md)
- [Tests that failed without a change](flaky-tests.md)
- [Tests that were changed after a failure](weakened-tests.md)
- [Independent checks since 0.4.0](independent-checks.md)
- [What the fixes since 0.4.0 cost together](cost-of-fixes.md)
- [Triage of the failures and limits that were known in 0.2.0](known-limits.md)

## Measurements

- [Results up to release 0.3.0](results-0.3.0.md)
- [The baseline](baseline.md)
- [Runs of the flash sales with the group log and key indexes](flash-sale-runs.md)
- [Runs of the large flash sale for release 0.4.0](flash-sale-runs-0.4.0.md)
- [Latency on separate machines](scale-out.md)
- [One tenant on 48 and 100 nodes](large-groups.md)
- [Endurance](endurance.md)
- [What offloading buys](offloading.md)
- [ClickHouse on the flash sale](clickhouse-ingest.md)
- [Runs of the promise check](promise-check-runs.md)
- [The pool's runs for 0.5.0](pool-runs-0.5.0.md)

## Designs that were replaced

- [Calcite plans; our own operators run](sql-execution.md)
- [One snapshot per shard for a query](query-snapshots.md)
- [Exactly-once requests and statements](retries.md)
- [Repeats of requests from before format version 4](legacy-repeats.md)
- [Which code for earlier releases stays](code-for-earlier-releases.md)
- [The identity of a load](load-identity.md)
- [UPDATE and DELETE that read other rows](keyed-mutations.md)
- [Statements beside feeds](statements-beside-feeds.md)
- [The removal of a lease's wait was not detected](lease-confirmation-removal.md)
- [An executor's memory, and the blame for its exit](executor-memory.md)
