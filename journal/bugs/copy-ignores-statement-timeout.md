# COPY FROM STDIN ignored statement_timeout

**Found by:** an independent model tester (`v4_postgres/copy_ignores_statement_timeout`).

**How it showed:** With a timeout of 1 s, a `COPY` whose data took 5 s stored its rows.

**Cause:** The timer was cancelled after CopyInResponse.

**Fix:** The timer runs until the `COPY`'s CommandComplete or error. The client gets the error after its next message.

Likewise, one timer covers a query from its Parse, Bind or Describe to the end of its Execute, and another the commit that ends an implicit transaction.

**Cost:** None.

**Test:** `PostgresProtocolTest.copyEndsAtStatementTimeout`.
