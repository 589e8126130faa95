# COPY FROM STDIN ignored statement_timeout

**Found by:** an independent model tester.

**How it showed:** With a timeout of 1 s, a `COPY` whose data took 5 s stored its rows.

**Cause:** The timer was cancelled after CopyInResponse.

**Fix:** The timer runs until the `COPY`'s CommandComplete or error. The client gets the error after its next message.

**Cost:** None. Describe and Execute still have a timer each, and Parse, Bind and a commit at Sync have none.

**Test:** `PostgresProtocolTest.copyEndsAtStatementTimeout`.
