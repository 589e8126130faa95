# A joined UPDATE ends with PARTLY_APPLIED after its shard is claimed again

**Found by** a model developer, by reading, while fixing [one such case](add-column-loses-skipped-keys.md).

**Symptom.** An owner skips a row that a concurrent write has changed. Before the coordinator has the response, `ADD COLUMN` statements or a move
make a node claim the shard again. The repeated request returns the number of skipped rows without their keys, so the statement cannot
evaluate them again. It ends with `PARTLY_APPLIED`, and those rows keep the concurrent write.

**Cause.** The log and the ledger store only the number. `SkippedKeyCache` holds the keys in one node's memory, and carries them into a new
epoch only if that node replays the log entry.

**Options, rejected on paper.** Ignoring the epoch can return the keys of an entry that was never logged, in place of which another owner
skipped other rows; a row would then be changed twice. It would not cover a move either. Storing the keys changes the formats of the log and the ledger.

**Tests.** In `MutationConflictTest`, `returnsSkippedKeysAfterTwoAddedColumns` and `returnsSkippedKeysOnNewOwner` are expected failures.
They show the missing keys in the simulation.

**Closed** by deleting the mechanism: a statement is now [one query and one commit record](../statements-as-records.md).
