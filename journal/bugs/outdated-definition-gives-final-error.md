# Valid writes get final errors from a table's former definition

**Found by:** an independent model tester (`v4_statements/outdated_definition_gives_final_error`).

**How it showed:** After `DROP COLUMN` of a `NOT NULL` column, a node that had been paused refused an `INSERT` without it as `INVALID_ARGUMENT`. It refused an added column in an ingest stream too.

**Cause:** Only errors of planning were confirmed with the leader. One of the evaluation never reached the commit that checks the table.

**Fix:** `RequestCatalog.runRequest` encloses planning and execution. After a final error that a definition can cause, it reads the leader's catalog, and plans again if one of the request's lookups has another answer there.

**Cost:** One call to the leader before such an error.

**Test:** `EntryPointTest`, `INSERT INTO t (k, v)` after `DROP_COLUMN`, alone and in a transaction.
