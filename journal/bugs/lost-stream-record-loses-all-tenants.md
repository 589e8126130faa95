# The loss of a stream's record lost every tenant of the stream

**Found by** an independent model tester (`v4_store/lost_stream_record_loses_all_tenants`).

**Symptom.** One deleted or flipped `wal/0/leader` made every request of a healthy group fail with `CORRUPT_DATA`, also after a restart. The only remedy was to delete the tenants.

**Cause.** The record alone says which keys form the log, and it was the one object of the log without a copy.

**Fix.** Each edit writes the record and then `leader.copy`. A claim starts from the later of the two, so a record that is lost, damaged, unreadable or rolled back costs a change of leader. [The design](../log-object-copies.md) has the alternatives.

**Cost.** One more PUT for each edit of the record.

**Test.** `LogObjectLossTest`, with the kind `RECORD` and in `leaderWhoseSegmentIsLostWithRecordDoesNotServe`. Random seeds now lose the record or its copy for good, and allow no error.
