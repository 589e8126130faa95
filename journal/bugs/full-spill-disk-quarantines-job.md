# One executor's full spill disk quarantined a merge

**Found by:** an independent model tester of the isolation area.

**How it showed:** All five attempts went to the executor that could not spill, although another had a free slot, and the job was quarantined for 10 minutes.

**Cause:** The I/O error counted as a failure of the job, so the scheduler never learned that the executor was at fault.

**Fix:** Errors of the spill file are `UNAVAILABLE`, which ends the assignment as unreachable.

**Cost:** A job that fits on no executor's disk is retried without end. `pool status` shows it as failing, with the cause.

**Test:** `LargeMergeTest.reportsUnusableSpillDirectoryAsUnavailable`, with `AttemptTest` for that code.
