# One group's paused store held the pool's slots for minutes

**Found by** an independent model tester (`v4_pool/silent_store_holds_slots`).

**Symptom.** A blob server was paused during a merge of 600 columns. The fenced attempt sent over 10,000 more requests, and a healthy group waited 130 s for the slot.

**Cause.** A failed merge waited for all its read-ahead, one request for each column and segment, and the store's client repeated each.

**Fix.** An attempt gives the client at most 64 reads, more than it runs at a time, and drops the others when it stops or is fenced. The slot is released after 3 s even if those 64 have not ended. The report, which releases the pins, still waits for them.

**Cost.** The client still repeats those 64 until its timeout of 10 s.

**Test.** `AttemptStoreTest`.
