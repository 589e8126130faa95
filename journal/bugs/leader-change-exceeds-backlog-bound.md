# Each change of log leader admitted one more backlog bound

**Found by** an independent model tester of the history area.

**Symptom.** With the pool down, two pauses of the leader took a backlog from 92,000 to 292,000 rows, against a bound of 100,000.

**Cause.** A new leader assumed that every owner had room, and that nothing had been accepted beyond the credit yet.

**Fix.** An owner reports its room with each fetch, and the leader accepts no more than that for it while it is silent. Slots
and checkpoints record the room and what has been accepted, and a new leader continues from them. The first attempt recorded
only whether there was any room. It still reached 144,000 rows, because an owner that refuses large batches has a little left.

**Cost.** While an owner is down, its tenant's batches are accepted up to 64 to 100% of its room, not a whole bound, and then wait
for the takeover. A change of room by about a fifth on an otherwise idle stream takes a slot, at most ten a second.

**Test.** `GroupLogTest.staysWithinBacklogBoundAfterLeaderChangeWithSilentOwner` and
`acceptsRoomOfSilentOwnerOnceAcrossLeaderChanges`, and the simulation's invariant `NO_APPEND_WITHOUT_CREDIT`.
