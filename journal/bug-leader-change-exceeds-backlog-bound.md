# Each change of log leader admitted one more backlog bound

**Found by** an independent model tester of the history area.

**Symptom.** With the pool down, two pauses of the leader took a backlog from 92,000 to 292,000 rows, against a bound of 100,000.

**Cause.** A new leader assumed that every owner had room, and that nothing had been accepted beyond the credit yet.

**Fix.** Slots and checkpoints record both for each shard, and a new leader continues from them. Accepted rows count until an owner's credit
covers them, not merely until it fetches again.

**Cost.** A slot of its own when an owner's room ends or returns on an otherwise idle stream, at most ten a second.

**Test.** `GroupLogTest.acceptsNothingAfterLeaderChangeForSilentOwnerWithoutRoom` and `overcommitsOneBoundAcrossLeaderChanges`, and the
simulation's invariant `NO_APPEND_WITHOUT_CREDIT`.
