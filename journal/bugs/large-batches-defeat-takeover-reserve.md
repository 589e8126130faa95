# One large batch filled the takeover reserve

**Found by:** a tester of the reserve, with two nodes of 768 MiB, no executor, and a batch of 55 MiB after 1M rows in small ones.

**How it showed:** Each node held 126% of its admission limit. After the loss of one, the inherited shard was unreadable.

**Cause:** Below half of the admission limit, a node admitted a write of any size.

**Fix:** In a group of several, a write that would exceed the limit is refused until a merge of its tenant is installed, which shows that the pool works. The refusal makes the tenant's shards flush and submit their merges at once, where the age limits would take a minute.

**Not built:** Waiting for an empty backlog starves the write under steady ingest, and beside a paused tenant.

**Cost:** Such a write is refused for the time of one flush and one merge.

**Open:** A tenant with at most a 16th of the limit, or with a merge in the last 5 s, still takes the node past the limit with one write of more than half of it (`BacklogTest.keepsReserveAgainstFirstWriteOfTenant`). That test is an expected failure.

**File metadata:** Its limit had no reserve, so the loss of one member could leave shards unloaded. In a group of several it is now 0.6 of the former limit, which is half of what a takeover may load (`BacklogTest.loadsKeysOfMemberAtItsMetadataLimit`). A plain half would refuse more existing tenants, whose metadata no merge frees.

**Test:** `BacklogTest.refusesWriteIntoReserveUntilMergeOfItsTenant` and `BacklogIsolationTest.submitsMergeForWriteThatWouldFillTakeoverReserve`. Both fail without the fix.
