# A cancelled autocommit update reports an unknown outcome (open)

**Found by:** an independent model tester.

**How it showed:** `statement_timeout` or a cancellation during the evaluation of an `UPDATE` gives 40003 instead of 57014.

**Cause:** `CommandExecutor.executeUpdate` passes every error to `describeCommitFailure`, also one from before the commit.

**Attempts:** None yet. The error must say whether a commit record may have been sent, which only `RunningStatement` knows.

**Test:** `@ExpectedFailure`: `PostgresProtocolTest.reportsTimeoutOfUpdateBeforeItsCommit`.
