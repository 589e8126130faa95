# Small requests held unreserved memory

**Found by** the authors, by reading for buffers that input can grow.

**Symptom.** An ingest of 32 KB allocated 64 MB for omitted columns before it was refused. A described `SELECT *` kept all its fields, and a finished portal its query. A query string kept its parsed commands during a `COPY`. A rollback to a savepoint kept the arrays of removed rows. No exit was reproduced.

**Cause.** Each was reserved by the size of its message, or not at all.

**Fix.** Omitted columns of a type share one vector, and conversions use builders that reserve. Descriptions, cursors and commands are reserved. A finished cursor drops its query, and a rollback copies the rows that stay.

**Cost.** An open portal reserves 16 KiB while its query runs.

**Test.** `WideRowMemoryTest`, `PostgresMemoryTest.endsOnlyConnectionWithLargePreparedStatements` and `reservesCommandsThatFollowCopy`, and `BatchBufferTest.dropsArraysOfRemovedRows`.
