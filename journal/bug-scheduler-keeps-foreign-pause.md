# The scheduler kept a pause that the tenant's catalog did not have

**Found by:** an independent model tester of the operator's tools and the pool.

**How it showed:** After a backup was restored under running schedulers, a tenant that had been paused since the backup got no merges. The same happens if two groups of one name, in two buckets, share a pool and a tenant's name.

**Cause:** The scheduler kept the highest policy version that it had ever seen, by tenant and group name.

**Fix:** It applies the highest version among the connected nodes. **The case of two buckets is open:** it needs a group id in the catalog, the job descriptors and the metrics' labels, which was not built.

**Cost:** None.

**Test:** `SchedulerTest.appliesLowerPolicyVersionOfRestoredCatalog`; `ignoresPauseOfGroupWithSameNameInAnotherBucket` is an expected failure.
