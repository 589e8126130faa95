# Idle transactions kept cancelled memory

**Found by** an independent model tester (`v4_postgres/idle_transaction_keeps_revoked_memory`).

**Symptom.** The memory manager cancelled reservations of idle transactions, which freed nothing, so another tenant's `COPY` stayed refused.

**Cause.** The cancellation handler only stopped a running request. Prepared statements and partly received messages had no handler.

**Fix.** A cancellation queues a task on the connection, also when its tenant has no free thread. It discards the rows, savepoints, portals and `COPY`, and the transaction fails with 53000 until it ends, at `COMMIT` too. A connection is closed if its messages and prepared statements take over 256 KiB and are cancelled, or if it delays the release for a second by not reading. A failed transaction without savepoints frees its rows at once.

**Cost.** A cancellation ends the whole transaction, also if a savepoint precedes the cancelled statement.

**Test.** `PostgresMemoryTest`, from `releasesRowsOfIdleTransaction` on.
