# One large batch filled the takeover reserve

**Found by:** a tester of the reserve, with two nodes of 768 MiB, no executor, and a batch of 55 MiB after 1M rows in small ones.

**How it showed:** Each node held 126% of its admission limit. After the loss of one, the inherited shard was unreadable.

**Cause:** Below half of the admission limit, a node admitted a write of any size.

**Fix:** In a group of several, a write that would exceed the limit is refused until a merge of its tenant is installed, which shows that the pool works. The refusal makes the tenant's shards flush and submit their merges at once, where the age limits would take a minute.

**Not built:** Waiting for an empty backlog starves the write under steady ingest, and beside a paused tenant.

**Cost:** Such a write is refused for the time of one flush and one merge.

**Open:** A tenant with at most a 16th of the limit, or with a merge in the last 5 s, still takes the node past the limit with one write of more than half of it (`BacklogTest.keepsReserveAgainstFirstWriteOfTenant`). That test is an expected failure.
It stays one because two promises conflict. With the pool down, a write that exceeds the free part of the limit either uses the reserve or is refused until the pool returns, and the manual accepts it. Waiting for the other tenants'
merges would let a paused tenant stop this one, and waiting for a limited time changes nothing while the pool is down. Such a write [no longer stops other tenants](takeover-stops-idle-tenant.md).

**File metadata:** Its limit had no reserve, so the loss of one member could leave shards unloaded. In a group of several it is now 0.6 of the former limit, which is half of what a takeover may load (`BacklogTest.loadsKeysOfMemberAtItsMetadataLimit`). A plain half would refuse more existing tenants, whose metadata no merge frees.

**Test:** `BacklogTest.refusesWriteIntoReserveUntilMergeOfItsTenant` and `BacklogIsolationTest.submitsMergeForWriteThatWouldFillTakeoverReserve`. Both fail without the fix.
