# GetLastBatchNumber omitted a committed statement that had reached no shard

Found by an independent model tester.

**Symptom.** A job sent `INSERT INTO orders SELECT * FROM staging` as number 2, got `RETRY_LATER` and exited. Its next run was told that the
last number was 1, and sent the same text as number 2. That was acknowledged with the first run's staged rows, so the new rows were lost.
After a node's crash, a `DELETE` with a subquery likewise deleted the keys of the earlier run.

**Cause.** The `ProducerRecord` was raised only after a statement had been applied, but its record was committed before.

**Fix.** An attempt stores the number before it commits its record. A write beside the commit was rejected, because a crash could keep only
the record. The `ProducerRecord` has the upload class of the statement's record, so statements that a full store refuses use none of its reserve.

**Cost.** The number of store requests is unchanged, but a statement with a request id waits for one more PUT in sequence: 167 ms instead of 136 at a store latency of 20 ms, in one run. The last number
can be that of a statement that changed nothing.

**Test.** In `UpdateExecutionTest`, `lastBatchNumberCoversCommittedStatementThatWasNotApplied` and
`recordIsNotCommittedUnlessBatchNumberIsStored` fail without the fix.
