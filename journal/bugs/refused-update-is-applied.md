# An UPDATE was committed, and its response was refused

**Found by:** an independent model tester (`refused_update_is_applied`). It is a remaining path of [this bug](applied-update-answers-retry-later.md).

**How it showed:** Slow readers held the tenant's share of direct memory. Updates of more than 4 KiB of SQL, sent with `GetFlightInfo`, were applied and answered with `RESOURCE_EXHAUSTED`. A client that repeated them had a counter of 549 after 516 successes.

**Cause:** The `FlightInfo` repeats the request's descriptor. `CallMemory` reserved that response when it was sent, and replaced it by the refusal.

**Fix:** The response is reserved before the update runs. From the start of any Flight write until its answer, every refusal by `CallMemory` is `UNAVAILABLE`. That also covers an ingest stream whose next batch is refused while one commits.

**Cost:** Such an update holds the size of its SQL in direct memory while it runs.

**Test:** `RowCountResultTest.updateIsRefusedForItsLargeResponseOnlyBeforeItCommits`.
