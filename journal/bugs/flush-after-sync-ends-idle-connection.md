# A Flush after Sync made an idle connection busy

**Found by:** an independent model tester (`v4_postgres/flush_after_sync_ends_idle_connection`).

**How it showed:** After psycopg's `executemany`, an idle connection was closed with 25P03 and delayed SIGTERM, and a cancellation failed its next statement.

**Cause:** Every message started a request, which only ReadyForQuery ends. psycopg ends a pipeline with Sync and then Flush.

**Fix:** A Flush between requests is ignored.

**Cost:** None.

**Test:** `PostgresProtocolTest.flushAfterSyncStartsNoRequestThatCanBeCancelled`.
