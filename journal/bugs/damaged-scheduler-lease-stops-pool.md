# A damaged lease left the pool without an active scheduler

**Found by:** an independent model tester of the operator's tools and the pool.

**How it showed:** After one bit of `scheduler/leader` was changed, neither of two schedulers was active 40 s later.

**Cause:** The acquisition failed with `CORRUPT_DATA`, and was repeated each second on the same object.

**Fix:** A scheduler replaces an unreadable lease with a revoked one, conditionally, once it has been unchanged for 10 s. A lease that a later release keeps renewing is left alone. Two active schedulers cost no data, unlike two holders of a node's lease.

**Remains:** A standby of 0.2.0 cannot read the lease of a 0.3.0 scheduler, and neither relays nor takes over until it is upgraded. A run confirmed that. Upgrade the standbys first.

**Cost:** No new merge starts for about 12 s.

**Test:** `LeaderElectionTest.replacesUnreadableLeaseOnceItHasStoppedChanging`.
