# An idle node refused a batch with `RETRY_LATER` without end

**Found by:** an independent model tester of the clients area.

**How it showed:** A node of 1408 MiB refused a request for 64 MB of direct memory, with 81 of 108 MB free, until `load` was killed.

**Cause:** A share must leave half its size free. That rule counted the cached buffers of an idle node as used, while the limit above which a request fails for good assumed an empty pool.

**Fix:** While next to nothing is reserved, the measured free memory must only hold the request and a 16th of the capacity. The rule for reserved bytes is unchanged. The batches of `load` are also smaller.

**Cost:** None known. If cached buffers alone leave less than that, a request of the largest size still waits until Netty frees them.

**Test:** `MemoryManagerTest.admitsLargestShareBesideCachedBuffersOfIdleNode`. It fails without the fix.
