# Ingest streams of one-row batches ended a node

**Found by:** an independent model tester.

**How it showed:** Six streams of 100,000 one-row batches into a table of 101 columns filled a 3 GiB heap while about 110 MB was reserved.
The node lost its lease and exited with `OutOfMemoryError`.

**Cause:** `IngestWriter` and `IngestHandler` retained every batch and reserved only its values. A vector of one value takes about 100 bytes more.

**Fix:** Both retain their rows in a `BatchBuffer`, which concatenates consecutive batches below 2 KiB per column and reserves 128 bytes per
remaining vector. The 64 MiB limit still counts only values, and the fingerprint never depended on batch boundaries. Parameter streams retain
rows with their overhead reserved, and dictionary deltas are appended to one vector, so neither had the flaw.

**Cost:** Small batches are copied, and their received columns are retained and reserved separately from the table's.

**Tests:** `IngestTest.retainsFewVectorsOfSingleRowBatches`, which fails without the fix, `IngestTest.repeatsSingleRowBatchesOnTableThatWasCreatedAgain`
and `BatchBufferTest`.
