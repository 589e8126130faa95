# After a leader's failure, the surviving owners received no rows for two seconds

**Found by** a trace of the failover workload.

**Symptom.** The new leader served 0.95 s after the kill, but no owner applied a row until 3.0 s, not even of the shards that had not moved.

**Cause.** Each survivor lacked the last few slots of the old term. The leader read all missing slots in one ascending pass, which began 1,230 slots earlier, at the oldest row of the dead node's lightly written shards.

**Fix.** A second reader starts at the newest missing slot.

**Test.** `LogReplayTest.ownerThatLacksFewSlotsDoesNotWaitForLongReplay`.
