# `ingestBatches` swapped columns and rescaled values

**Found by:** an independent model tester (`v4_clients/ingest_batches_reads_batch_with_wrong_schema`).

**How it showed:** A second batch with another column order, decimal scale or time unit was stored with other values, without an error.

**Cause:** An Arrow record batch has neither names nor types, and the client sent every batch under the `schema` argument. The node ignored a batch's extra columns.

**Fix:** The client compares each batch's names and types with the schema, and fails the call before the stream ends, so nothing is stored. The node refuses a batch with another column count.

**Test:** `LoadFilesTest.commitsNoBatchIfLaterOneHasOtherColumns`.
