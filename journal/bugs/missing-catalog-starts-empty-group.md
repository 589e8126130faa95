# A missing catalog was taken for a new group

**Found by** an independent model tester of the fix for missing log objects.

**Symptom.** With the catalog object deleted, a restarted node was healthy, had no tenants, logged nothing, and stored an empty
catalog under the same key. No rows were deleted. Release 0.2.0 does the same.

**Cause.** `Catalog` returned the empty snapshot for an absent object, and the node's join then wrote version 1.

**Fix.** A read that finds no catalog lists the group's log streams. If one has an object, it reads the catalog again, because
another node may have created both in between, and fails with `CORRUPT_DATA` and the key if it is still absent. Each update
starts with such a read, so none writes a new catalog. A stream is first claimed for a shard, which requires a stored catalog.
Leases are no evidence, because a first node may crash between its lease and its join.

**Not detected.** The loss in a group without a log stream: one that never had a table, or has only a log of format version 1.

**Cost.** 16 LIST requests for each read that finds no catalog, which in an intact bucket happens only at a group's first start.

**Test.** `MissingCatalogTest`. It was not run without the fix.
