# Tenant catalogs in the log

**Problem.** With tables and tokens in the group's catalog object, DDL and rows have no common order. Each schema change needs rounds of confirmations from every node, and rewrites an object of up to 36 MB.

**Decision.** The leader of a tenant's home stream validates and logs each edit; see [the protocol](../docs/internals/commit-log.md#tenant-catalogs). The sizes below are calculated, not measured.

| Question | Chosen | Rejected |
|---|---|---|
| What a slot stores | The edit's effect, so a replay does not depend on the validation of its release. A drop takes about 100 bytes | The edit. Or a delta with all of the tenant's table ids: 12 KB at 1,000 tables, above the 4 KiB that a full store accepts |
| Versions | One counter for each stream. One integer in a fetch response proves all of a node's replicas of that stream current | One for each tenant: queries of different tenants could not share a position call |
| Checkpoints | Deltas, each at most a quarter of its predecessor: about nine objects between 512 bytes and 36 MB, read in parallel | One object for each tenant: a new leader reads 400 of them, and each log checkpoint names 400. One for the stream: every checkpoint rewrites everything |
| Updating a replica | A separate call when a response shows a higher version: one more round trip on each node after an edit | A delta in every fetch response: concurrent calls would each carry the whole catalog after a start |

**Nodes with an outdated replica.** The confirmation rounds also guaranteed that every node had the new names when a statement returned.

| Option | Result |
|---|---|
| Check only where a record commits and where an owner takes snapshots | The first version. It gives wrong answers where neither happens: with an outdated `INT` key, the planner folds `k = 5000000000` to no rows. `DESCRIBE` and planning errors are outdated too |
| A lease on each replica, which an edit waits out for a silent node | One check for all requests, but DDL waits for failed nodes again, and lookups leave the network threads during a failover |
| Read the leader's catalog for exactly those requests | Chosen. Reads and writes of shards pay no round trip. `OutdatedReplicaTest` has a case for each kind |

**One version for each record.** The highest version of a record's tables is no valid precondition: a table that was looked up first can change
before the last one is. The sender therefore compares its tables with its replica, and sends the replica's version.

**Import.** An `ADD COLUMN` that an earlier release left unfinished has reached only some shards. The first import made its column visible. Cutting the
schema instead would leave some shards with a column of the wrong type at that index. The import now hides the column and extends every shard.

**Costs.** A deleted tenant leaves about 20 bytes in its stream's catalog permanently, so that no late edit creates it again. A stream that cannot be recovered logs no edit, not even a drop; only the deletion of its tenants, which the group's object records, still works.
