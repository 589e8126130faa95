# Refused statements used up a full store's reserve

Found by an independent model tester, in the change that [stores a batch number first](last-batch-number-omits-committed-statement.md). No release had it.

**Symptom.** 432 producers repeated `INSERT`s that a full store refused. Within seconds the whole reserve was in use, and the node lost its lease.

**Cause.** Each attempt replaced its `ProducerRecord`, and every PUT with `If-Match` could use the whole reserve.

**Fix.** Such a PUT can name a lower upload class, and this one names that of its statement's record.

**Cost.** None was measured.

**Test.** `StatementStoreTest.limitsReserveOfFullStoreForEveryWriteOfBatchNumber`.
