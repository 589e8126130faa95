# The Java client reported a final error for a write that could still apply

**Found by:** a developer, in earlier work on retries that was not released.

**How it showed:** By the code: a paused node can start an attempt after its client has failed over and received a final error, which says that nothing changed. If the data has changed meanwhile, that attempt succeeds.

**Cause:** `Retries` threw a final error at once, whatever had become of earlier attempts.

**Fix:** For a write, a final error after an attempt with an unknown outcome becomes the cause of an `UNAVAILABLE`. Queries, `PARTLY_APPLIED`, and writes whose earlier attempts never connected keep their error.

**Rejected:** A deadline in the request, because correctness would depend on clocks.

**Cost:** An invalid write that meets a failover is reported as unknown, with the final error in its message.

**Test:** `MergepoolClientTest.reportsUnknownOutcomeOfWriteWhoseRepeatFailsWithFinalError`. It fails without the fix.
