# One damaged fence stopped every recovery

**Found by** an independent model tester, by reading, and reproduced in the simulation.

**Symptom.** A recovery ended between its fences and its segment, and one of those fences was then damaged. Every later recovery failed with `CORRUPT_DATA`. So did one that found the only object of a slot in flight damaged.

**Cause.** Recovery decoded whatever occupied a key, and took a damaged object of more than 5 bytes for a slot of the log.

**Fix.** A slot ends the log if one key holds a fence and neither an intact slot. A slot whose only object is damaged counts as empty, unless the record or a later slot proves that it was committed. A committed slot looks like that only after the loss of both its objects, just before a crash, which is outside the fault model.

**Cost.** One round of GETs in a recovery that finds slots with one object.

**Test.** `LogObjectLossTest.endsLogAtDamagedFence` and `endsLogAtDamagedSingleObjectOfSlotInFlight`.
