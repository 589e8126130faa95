# A transaction's second evaluation let it overwrite a feed's rows

**Found by:** an independent model tester (`archiving_transaction_loses_feed_write`, `backfill_transaction_overwrites_feed`). It was caused by ac3e4872, and never released.

**How it showed:** Both transactions were too large for key hashes, and committed. One copied rows to an archive and deleted them, while a feed rewrote one of the keys; that row was then in neither table. The other copied a
table while a feed wrote both tables; it restored an old row and revived a deleted one.

**Cause:** A changed result counted as the work of a feed after the transaction. But the transaction's rows applied at the new position, over that feed's writes.

**Fix:** The commit is reverted, so any changed result is a conflict. The first attempt, which forbade changes only in tables that the transaction writes, would have left the second case.

**Cost:** A large transaction gets 40001 whenever a feed adds rows to what it has read, as in 0.4.0. A safe rule needs proof that no blind write has touched its keys since its first read.

**Test:** `TransactionConflictTest.failsIfFeedHasRewrittenRowThatItArchivesAndDeletes` and `failsIfFeedHasRewrittenSourceAndTargetOfItsBackfill`. The cost has the `@ExpectedFailure` `commitsRowsWithoutKeyHashesAlthoughFeedHasAddedMatchingRow`.
