# A cancelled autocommit update reported an unknown outcome

**Found by:** an independent model tester (`v4_postgres/cancelled_update_reports_unknown_outcome`).

**How it showed:** `statement_timeout` or a cancellation during the evaluation of an `UPDATE` gave 40003 instead of 57014. So did a record that the leader had returned, a full store, and a bulk commit that
timed out with "No row was changed".

**Cause:** The PostgreSQL port took every `UNAVAILABLE` of a change for an unknown outcome. That code also stands for a cancellation and for any fault before the commit.

**Fix:** `RunningStatement` knows whether a record may be logged: each call that sends it sets that, and only a refusal that holds for all those calls clears it. Only then does an error get the reason
`OUTCOME_UNKNOWN`, and 40003. A reason that the sender sets was the first idea, but every later step that can fail, such as the wait for a dropped table's shards, would have had to set it too.
Otherwise the client gets the cancellation's cause, or 58000. The cancellation of a call without a request id also makes the leader return its waiting record at once.

**Cost:** A listener on each statement's call.

**Tests:** `PostgresProtocolTest.reportsTimeoutOfUpdateBeforeItsCommit` and `PostgresCommitErrorTest`.
