# One unreadable log slot blocked every replay of its stream

**Found by** a model developer, by reading.

**Symptom.** After a crash, a proxy answered 503 for both objects of one slot. A table that did not need that slot was not served either. If the
recovery needed the slot, the leader kept its term without serving. `/health` named no cause, because a single endpoint's 503 counts as throttling.

**Cause.** A slot's reads were repeated without a limit, and a leader reads one range of slots at a time.

**Fix.** `SlotReader` ends a read with `UNAVAILABLE` at its first failed attempt after 10 s, and `/health` names the slot for 20 s. A recovery that needs
the slot ends its term. A serving leader skips the shards that need it, and tries it once every 2 s. The failing read of a slot whose copy was read
ends too.

**Rejected.** `CORRUPT_DATA` would be a false report after an outage of the store. If a serving leader resigned, its successor would most likely fail
on the same objects, and each change would stall the stream's other shards.

**Cost.** Other replays still wait about 10 s for each such slot in each term. `/health` can fail for 20 s after the store has recovered.

**Test.** `LogDamageTest.leaderEndsItsTermIfRecoveryCannotReadSlot` and `unreadableSlotBlocksOnlyShardsThatReplayIt`, and `StoreHealthTest`. Two rules
have a removal.
