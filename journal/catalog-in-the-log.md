# Tenant catalogs in the log

**Problem.** With tables and tokens in the group's catalog object, DDL and rows have no common order. Each schema change needs rounds of confirmations from every node, and rewrites an object of up to 36 MB.

**Decision.** The leader of a tenant's home stream validates and logs each edit; see [the protocol](../docs/protocol.md#tenant-catalogs). The sizes below are calculated, not measured.

| Question | Chosen | Rejected |
|---|---|---|
| What a slot stores | The edit's effect, so a replay does not depend on the validation of its release. A drop takes about 100 bytes | The edit. Or a delta with all of the tenant's table ids: 12 KB at 1,000 tables, above the 4 KiB that a full store accepts |
| Versions | One counter for each stream. One integer in a fetch response proves all of a node's replicas of that stream current | One for each tenant: queries of different tenants could not share a position call |
| Checkpoints | Deltas, each at most a quarter of its predecessor: about nine objects between 512 bytes and 36 MB, read in parallel | One object for each tenant: a new leader reads 400 of them, and each log checkpoint names 400. One for the stream: every checkpoint rewrites everything |
| Updating a replica | A separate call when a response shows a higher version: one more round trip on each node after an edit | A delta in every fetch response: concurrent calls would each carry the whole catalog after a start |

**Costs.** A deleted tenant leaves about 20 bytes in its stream's catalog permanently, so that no late edit creates it again. A stream that cannot be recovered logs no edit, not even a drop.
