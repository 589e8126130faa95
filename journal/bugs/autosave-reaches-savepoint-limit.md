# pgjdbc's autosave limited a transaction to 1,000 statements

**Found by:** an independent model tester, by reading.

**How it showed:** With `autosave=always`, statement 1,001 of a transaction failed with 54000.

**Cause:** The driver sets a savepoint of one name before each statement, and by default releases none. The limit cannot simply go, because a bulk commit stages a file for each savepoint and shard.

**Fix:** From the 1,000th savepoint on, one with the name of the last replaces it. Others fit up to 2,000. A rollback to a replaced savepoint, which needs a `RELEASE` of its successor first, fails with 54000.

**Tests:** `PostgresProtocolTest.automaticSavepointsDoNotLimitTransaction` and `refusesRollbackToReplacedSavepoint`.
