# A query within its tenant's memory share was cancelled

**Found by:** reading the code behind the promise that a query in flight finishes.

**How it showed:** In unit tests only. A tenant below its share lost its largest query when another tenant was refused, or when less than a
16th of the memory was free. After one cancellation of a shard's snapshots, every later query of that shard was cancelled too, as long as
one was open at each periodic update.

**Cause:** Arbitration did not compare the largest tenant with its share. The cancelled reservation of a shard stayed in use, and a
cancelled reservation calls each new handler at once.

**Fix:** Arbitration cancels only a tenant above its share. A cancelled snapshot reservation is replaced.

**Cost:** Beside a tenant at its share, a single reservation of another can have 22% of the available memory, which is its documented share.
A cancellation made room for 33% before.

**Test:** `MemoryManagerTest.keepsTenantWithinItsShare...` (two tests) and `SnapshotTrackerTest.keepsSnapshotThatIsTakenAfterCancellation`,
which fail without the fix. `freesMemoryForRetryOfSmallerTenant` expected the cancellation of a tenant exactly at its share; it now takes
that tenant above its share first.
