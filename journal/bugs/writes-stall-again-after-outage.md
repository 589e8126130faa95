# After an outage of all servers, writes resumed and stalled again

**Found by** `tools/promise-check` ([the run](../commit-log-at-scale.md#the-write-gap-after-an-outage-of-all-servers)).

**Symptom.** A new leader acknowledged writes for 0.6 s, and then none for 6 to 11 s, until the new owners had replayed the log.

**Cause (by reading, and in the simulation).** The leader counted all that it had accepted for any silent owner against the room of one. The clients' repeated writes used that up at once, for every tenant.
The room also ended after 15 s, although a new owner was replaying.

**Fix.** Each lost owner's [room](../revocable-credit.md) is counted by itself, a busy tenant leaves a 17th of it to the others, and it lasts up to 60 s while a new owner replays.

**Open.** A write that does not fit in that room still waits for the replay. Accepting it would exceed the bound, and refusing it would fail a write that passes by waiting.

**Test.** `CreditTest.newLeaderAcceptsRoomOfEachLostOwnerAndLeavesSomeToQuietTenant` and `acceptsWritesWhileNewOwnerReplaysForLong`.
