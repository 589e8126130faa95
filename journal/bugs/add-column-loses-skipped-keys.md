# ADD COLUMN left a joined UPDATE partly applied

**Found by:** an independent model tester.

**How it showed:** With concurrent changes of the join column and `ADD COLUMN`, 4 of 67 joined `UPDATE`s ended with `PARTLY_APPLIED`.

**Cause:** `ADD COLUMN` claims the shard again under a new epoch. A mutation in flight was repeated and found in the ledger, but `SkippedKeyCache` had its keys under the old epoch.

**Fix:** The cache also holds each part's keys under the identity of its log entry: shard, attachment and request state. A replay of that entry adds them to the new epoch.

**Rejected:** Ignoring the epoch. Another owner may have skipped other rows in place of an entry that was never logged.

**Cost:** Keys count twice toward the cache's 8 MiB.

**Left:** The keys are in one node's memory, so a statement that a move to another node interrupts can still end with `PARTLY_APPLIED`. So can one whose shard is claimed twice before the repeat arrives ([open bug](claim-loses-skipped-keys.md)).

**Tests:** `MutationConflictTest.returnsSkippedKeysOfStatementThatAddedColumnInterrupts`, which fails without the fix, and `returnsNoSkippedKeyOfEntryThatWasNeverLogged`.
