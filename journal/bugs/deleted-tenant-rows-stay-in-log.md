# A deleted tenant's rows stayed in the log for minutes

**Found by** an independent model tester of the operations area.

**Symptom.** While a neighbor wrote one row every 5 s, a slot with the deleted rows stayed for 381 s.

**Cause.** Trimming needs a checkpoint, which came every 16 to 128 slots, or when no shard at all had unflushed rows.

**Fix.** The leader also writes one when flushes have advanced the oldest needed slot and the last checkpoint is 9 s old.

**Cost.** At most one more slot and trim every 10 s for a stream.

**Test.** `GroupLogTest.deletesFlushedRowsFromLogThatIsNeverIdle`.
