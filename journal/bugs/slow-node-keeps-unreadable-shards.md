# A node with a store latency of 2.4 to 4 s answered no query

**Found by** an independent model tester of the log area.

**Symptom.** Its lease was never valid and never revoked, so every query of its shards failed while its `/health` was 200.

**Cause.** The holder counts 2.4 s from when a renewal was sent, and observers count from when the object last changed.

**Fix.** The holder stores a timeout of 2.5 times the shorter of its last two latencies, between the configured one and 9 s. Observers
already used the stored timeout. When it shrinks again, the holder applies it from the moment it sends that write. Handing over
the shards, as the report suggested, would not help when the store is slow for all nodes. A renewal now also counts from the
attempt that the store confirmed; before, a lease needed two writes to become valid after an outage.
The first version left the margin at 0.2 s, which does not cover a drift of 4% over a longer timeout. Random faults did not show
that, so the simulation now checks the lease itself (`NO_EXPIRED_LEASE_TRUSTED`), and the lease states a further margin.

**Cost.** A node that fails while its store latency is above 1 s is replaced after up to 10 s. The longest gap in the reproduction was 6.6 s,
while the timeout adapted.

**Test.** `SlowStoreTest`, `LeaseTest.isValidWithTheFirstRenewalAfterAnOutage`, and rule removals in the simulation.
