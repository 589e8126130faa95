# A slot that arrived during a recovery had no copy

**Found by** an independent model tester (`v4_store/half_fenced_slot_has_no_copy`).

**Symptom.** One PUT of a crashed leader arrived between its successor's listing and fences. The slot was adopted, a repeat was acknowledged from it, and the later loss of its one object lost the table.

**Cause.** The other key held a fence, which recovery did not dare to replace.

**Fix.** Recovery replaces the fence with the slot's content and the field `is_rewritten`. The old leader does not find its own bytes, so it still stops. If a full store refuses that write, the leader's [repair](../log-object-copies.md#repair) makes it later.

**Cost.** One PUT in such a recovery.

**Test.** `LogDamageTest.survivesLossOfAdoptedSlotWhoseOtherKeyHeldFence`, and `LogObjectLossTest.replacedLeaderDoesNotAcknowledgeRewrittenSlot` for the danger of replacing a fence.
