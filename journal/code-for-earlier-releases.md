# Which code for earlier releases stays

**Problem.** A design review of 0.4.0 listed dead code, and code that serves only programs of earlier releases.

**Rule.** Code stays if stored data or an upgrade step of the changelog needs it. Those steps start from any release. Allowing upgrades only from the previous one would remove
the paths of format version 1 too, but would break the promise that each release opens all earlier data.

| Code | Decision | Reason |
|---|---|---|
| `PendingCommit.hasShard`, `Batches.createIterator`, `MemoryChunk.getVisibleOrTombstoneBits` | Deleted | No caller |
| `TenantChanges` took a token that a node of 0.2.0 had generated | Deleted | The command is upgraded after the nodes |
| `GroupWarehouse.setCommitListener` | Kept | Only tests call it, but it is how they force a write between a statement's evaluation and its commit |
| `format.migration` | Kept | Executors are upgraded first, and then write base files for nodes of 0.3.0 |
| `Attempt` gives up a job of 0.1.0 | Kept | In the same step they meet those nodes, which would [quarantine their jobs](bugs/new-executor-quarantines-old-job.md) |
| `PeerHandler` derives a missing transfer class | Kept | Blob servers restart one at a time, also from 0.2.0, which sends none |
| `LegacyLoads` | Kept | It reads the stored request ids of earlier loads. Without it, a rerun [revives rows](bugs/load-rerun-after-upgrade-revives-rows.md) |
| `Version1LogRecovery`, the version 1 claim, `LegacyStatements`, the shard ledger | Kept | [Stored data](../docs/internals/earlier-formats.md) |
