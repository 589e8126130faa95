# An ingest stream refuses a column that an acknowledged `ALTER TABLE` has added

**Found by:** an independent model tester (`v4_clients/ingest_stream_refuses_added_column`).

**How it showed:** A node that had been paused answered the batch with the final `INVALID_ARGUMENT`, which ends a `BatchWriter`. A plain ingest got `UNAVAILABLE`.

**Cause:** The confirmation of an error was a method that each handler had to override, and the stream's handler did not.

**Fix:** The call confirms every error itself, with the `RequestCatalog` from which its handler has taken the table. That includes the errors of the handler's constructor. An ingest without rows, whose table no record names, confirms it before it answers.

**Cost:** One call to the leader before a final error, and for an ingest without rows.

**Test:** `EntryPointTest`, the ingests after `ADD_COLUMN`.
