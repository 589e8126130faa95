# Repeats of requests from before format version 4

**Problem.** Releases before 0.4.0 recorded a request in the ledger of each shard. In 0.4.0 the leader knew nothing of those, logged the repeat as new, and the owner dropped its rows. Everything between the two believed the leader: a [chain](bugs/repeated-update-applies-twice-after-upgrade.md), a [bulk commit](bugs/repeated-ingest-becomes-bulk-commit-after-upgrade.md) and the [row count](bugs/finished-statement-is-refused-after-upgrade.md). An exception for [one kind of statement](bugs/repeated-insert-select-applies-twice-after-upgrade.md) was wrong for 0.1.0.

| Option | Verdict |
|---|---|
| Add the owner's filter to bulk commits, and start no chain on a shard with a ledger | Rejected: it leaves two places, and the counts wrong |
| Import the ledgers into the leader's index | Rejected. An entry holds only a hash, from which the index's key cannot be derived, and it is true of one shard. A statement would still be evaluated and chained first |
| The receiving node reads the manifests | Rejected: after a crash, the last requests are only in the log |
| **The receiving node asks the owners** | Chosen |

The ledgers only shrink after the upgrade, so the answer cannot be overtaken, and a node can cache "empty" for a table and the highest number for a producer. The node removes the rows of the shards that have the request, which completes one that a crash has interrupted. It still commits a record, even without rows, so that the leader checks the token and the table, and indexes the outcome.

Deleted: the leader's `legacy_request`, the owners' reports of empty ledgers, and the ledger checks in credit and grants. `DuplicateFilter` stays, for the slots that earlier releases have left.

**Wrong guess.** Limiting the lookup to the 24.5 hours of the statement records looked enough. Ledgers expire by running time, so a group that was stopped for a day would have applied repeats twice.

**Cost.** None for a tenant that was created by 0.4.0 or later. For any other, the first write with a request id of each producer, table and node waits for one call to the table's owners, and so for a takeover in progress. Once the ledgers have expired, that is one call for each table and node process.
