# The outputs of a fenced merge were deleted while their owner had them open

**Found by:** simulation seed 81439 at 9ef474eb, and then by four of 1,200 seeds with frequent bulk commits.

**How it showed:** `NO_PINNED_FILE_DELETED`, after a truncation or a bulk commit had removed a job whose install was being prepared. No row was affected: that preparation
is discarded. It could log a failed read and raise the metric of unreadable files.

**Cause:** Only the job pinned its outputs until the swap. A preparation outlasts its job while it reads them, or waits for the prefetch of a bulk commit.
That prefetch likewise read a visibility checkpoint that it had not pinned (seed -2334 at 95caa590), and then recomputed the bitmaps.

**Fix:** Both pin what they read until they have ended. Two exemptions for such reads have left the simulation's check.

**Test:** `PartitionDropTest.keepsOutputsOfFencedJobUntilTheirPreparationHasEnded`. Only the seeds cover the checkpoint's pin.
