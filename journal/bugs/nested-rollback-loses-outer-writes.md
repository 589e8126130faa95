# psycopg's transaction block ended normally and stored nothing

**Found by:** an independent model tester (`v4_postgres/nested_rollback_loses_outer_writes`).

**How it showed:** An inner `connection.transaction()` block wrote a row and raised. The outer block then ended without an exception, and its own rows were not stored.

**Cause:** `ROLLBACK TO` over writes was refused, which failed the transaction. psycopg only logs the error of a rollback, and does not read the tag `ROLLBACK` with which `COMMIT` then answers.

**Fix:** `ROLLBACK TO` discards the rows, written keys and read set since the savepoint, at any size. A bulk commit cuts its staged files at the open savepoints, and leaves out the later files. Staging all buffers at each savepoint would have made one file for each row of a loop of nested blocks. If storing a statement's rows fails, earlier rows may be missing: the rollback then still succeeds, and `COMMIT` fails with 53000, which every driver raises.

**Test:** `SavepointTest` compares random writes and savepoints with a model, below and above 64 MiB; `PostgresProtocolTest.forgetsWritesAndReadsAfterSavepoint`.
