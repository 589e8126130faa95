# A store latency of 400 ms stopped every query

**Found by** an independent model tester of the log area.

**Symptom.** With 450 ms between the log leader and the store, no query of the group succeeded, and every `/health` was 200.

**Cause.** The leader's lease lasts 400 ms from when its renewal was sent, so each renewal was expired on arrival.

**Fix.** A renewal that was sent after a fetch arrived confirms that fetch, however long it takes. The 3 s after which a leader counts as
cut off from the store now grow by the last latency, so a store that is slow for all nodes does not depose every new leader.

**Cost.** On such a store a query waits for up to two of its round trips. The longest gap in the reproduction was 0.7 s.

**Test.** `SlowStoreTest`, and the simulation's `SLOW_STORE` fault with a rule removal.
