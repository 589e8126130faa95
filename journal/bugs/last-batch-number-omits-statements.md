# GetLastBatchNumber omitted statements that wrote no row

Found by an independent model tester of the DML area. A job whose first `INSERT ... SELECT` found no rows used number 1 again
and again, and was taken for a repeat each time.

**Cause.** The number came only from the shards' ledgers. Such a statement, and every definition, is only in its record.

**Fix.** Each statement raises its producer's number, by table name, in a `ProducerRecord`, which lasts as long as the
statement's record. An ingest without rows logs an empty entry on one shard.

An empty log entry for statements too was rejected: a `DROP TABLE` has no shard left, and a record outlives the ledger of a
dropped table.

A write of that record gave up after 20 losses, so more concurrent statements of one producer could get `UNAVAILABLE`. It now
continues while others succeed (`StatementStoreTest.raisesBatchNumberAfterManyOtherStatementsOfProducer`).

**Cost.** One GET and one PUT for each statement with a request id, beside the requests for its record.

**Test.** `StatementRecordsTest.lastBatchNumberCoversRequestsThatWroteNoRow`. It fails without the fix.
