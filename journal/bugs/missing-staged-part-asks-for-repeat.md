# A statement whose staged part was lost asked for a repeat until its record expired

**Found by** reading the code for other instances of [a missing object that is taken for a normal state](missing-log-slot-truncates-log.md).

**Symptom.** Every repeat got `UNAVAILABLE`, "Another attempt has completed the statement; repeat it for the result", although none
had. A damaged part gave `UNAVAILABLE` in the same way.

**Cause.** An attempt deletes the parts once it has completed the statement, so a missing part was taken for proof of that.

**Fix.** A missing or damaged part is `PARTLY_APPLIED`, with the object's key and the number of applied parts. The attempt writes
that failure conditionally over the record. Parts are deleted only after their record is replaced, so if another attempt did complete
the statement, that write fails and its row count is returned.

**Cost.** One write of the record in that case. The failure is final: the remaining parts are deleted, and restoring the object does not
resume the statement. The number is a lower bound for a statement with a request id, since another attempt may have applied more.

**Test.** `UpdateExecutionTest.reportsMissingOrDamagedPartAsFinalError` and `returnsRowCountOfAnotherAttemptThatHasDeletedThePart`.
Both fail without the fix. They stage one part, and use no threads of their own.
