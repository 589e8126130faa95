# Slow readers of two tenants stopped a third tenant's large batches

**Found by:** an independent model tester (`slow_readers_starve_other_tenant`).

**How it showed:** Two tenants each had 250 Flight clients that read slowly. All 73 attempts of a third tenant's batch of 15 MB were refused for direct memory, and nothing was cancelled.

**Cause:** The reservation of a call's unsent messages had no cancellation handler, because gRPC can only queue a status behind them. The decision to cancel ignored the measured memory, which had caused the refusal. And a
message above 12 MiB reserved 64 MiB.

**Fix:** Such a reservation can be cancelled, which resets the call's HTTP/2 stream. The decision uses the lower of the unreserved and the unallocated memory. A message reserves in steps of 12, 28 and 64 MiB.

**Cost:** The client of a reset call gets `RESOURCE_EXHAUSTED` without the node's message.

**Test:** `CallMemoryTest.discardsUnreadResultsWhenDirectMemoryIsFull` and `MemoryManagerTest.cancelsForTenantThatMeasuredMemoryRefuses`.
