# Merges of well-compressed rows counted as short, and ended the executor

**Found by** an independent model tester (`v4_bulk/overlapped_merges_exhaust_executor`).

**Symptom.** Four tables with five runs of rows of 45 MB were compacted together, and the executor exited with `OutOfMemoryError`.

**Cause.** A base file counted with its compressed size, so the four jobs overlapped. Each held a decoded row of every input.

**Fix.** Base files state their decoded size, which limits short jobs and enters the work estimate. The executor also measures each input of an overlapped job, and returns the job for a whole slot if one is too large, which covers files and nodes of earlier releases. An input keeps at most a few values of a large row decoded.

**Cost.** A returned job has read its files' metadata once in vain.

**Test.** `MergeMemoryTest`, `ShortJobLimitTest`, `OverlapTest.givesWholeSlotToJobThatExecutorFindsTooLarge` and `StoreMergeTest.overlappedMergeRefusesLargeRowOfFileWithoutDecodedSize`.
