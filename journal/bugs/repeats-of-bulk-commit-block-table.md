# Each repeat of a committed bulk commit was sorted again

**Found by** the simulation, in 12 of the seeds -100 to -1.

**Symptom.** Dozens of overlapping attempts of a few requests each took the table's begin record in turn. A new request waited for over two minutes.

**Cause.** Only the commit record had the request's identity, so the leader recognized a repeat after its sort.

**Fix.** The begin record has the identity too. The leader answers that of a repeat with the outcome, and does not log it.

**Test.** `WriteQueueTest.repeatOfBulkIngestNeedsNoPool`. None of those seeds lacks progress now.
