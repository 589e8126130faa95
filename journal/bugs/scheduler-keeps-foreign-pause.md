# The scheduler kept a pause that the tenant's catalog did not have

**Found by:** an independent model tester of the operator's tools and the pool.

**How it showed:** After a backup was restored under running schedulers, a tenant that had been paused since the backup got no merges. The same happened if two groups of one name, in two buckets, shared a pool and a tenant's name.

**Cause:** The scheduler kept the highest policy version that it had ever seen, by tenant and group name.

**Fix:** It applies the highest version among the connected nodes. A node also sends a group id, which is its bucket's name and a random number from the catalog, and the scheduler keys tenants by a label that is unique among the connected groups (`GroupLabels`). The number is replaced whenever a node joins a group without another member, so a restored backup differs from its running original. The store's endpoints were no alternative, because nodes of one group may use different ones.

**Cost:** A second group of one name is shown as `NAME#2`, and its nodes reconnect once when the first has left. A node connects to the scheduler only after it has joined its group.

**Remains:** A copy of a bucket whose catalog still lists several members, restored under the same bucket name in another store, has the id of its original. A backup that is taken as documented lists none.

**Test:** `SchedulerTest.appliesLowerPolicyVersionOfRestoredCatalog`, and `ignoresPauseOfGroupWithSameNameInAnotherBucket`, which was an expected failure.
