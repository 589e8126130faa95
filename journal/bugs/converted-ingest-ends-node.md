# One ingest of text for a numeric column ended a storage node

Found by an independent model tester of the isolation area.

**Symptom.** Values padded to 1 MB for a BIGINT column ended the node at the 186th batch, with 130 MB reserved.

**Cause.** The ingest kept every source batch for a retry on a table that was created anew, and only the converted rows were
reserved.

**Fix.** The source columns that differ from the written ones are reserved, and above 16 MiB all source batches are dropped.

**Cost.** Such an ingest fails with NOT_FOUND if its table is replaced meanwhile, having written nothing.

**Test.** `RequestSizeTest.reservesAndThenReleasesSourceOfConvertedColumns`. It fails when the fix is disabled.
