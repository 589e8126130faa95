# A second `BatchWriter.close()` succeeded without the rows

**Found by:** an independent model tester of the clients area.

**How it showed:** After `close()` had thrown `UNAVAILABLE` in an outage, the repeated call returned normally with 0 of 1,000 rows stored.

**Cause:** `close` freed the Arrow batch and reset the row count even when its flush had failed.

**Fix:** From its first attempt, a batch is kept as the Flight messages on the heap. `close` frees only the Arrow buffers, so a later `close` or `flush` repeats the batch under its request id. Adding a row to a closed writer throws.

**Rejected:** Keeping the Arrow batch open, which would leak direct memory under try-with-resources.

**Cost:** None known: the messages were already built for each attempt.

**Test:** `BatchWriterTest.repeatsBatchOnEachCloseUntilItIsAcknowledged`. It fails without the fix.
