# A replaced leader refused the repeat of a committed write at the backlog bound

**Found by:** simulation seed 290, during the work on archives, as `EXACTLY_ONCE`.

**How it showed:** A node resumed from a pause as the leader of an ended term. It refused the repeat of a write that its successor had committed with `RETRY_LATER`, which tells a client that nothing was applied.

**Cause:** That leader did not know the request, so it asked the owner for room, and passed the refusal on without checking its own lease.

**Fix:** An owner's refusal waits until the leader's lease is confirmed, as a read does. If the term ends first, the sender repeats the record at the next leader.

**Cost:** On a stream without reads, the first refusal may wait for one GET. The leader then reads its record as often as under queries, for 10 s.

**Test:** `AtomicAdmissionTest.holdsRefusalOfOwnerUntilLeaseIsConfirmed`, with a rule removal.
