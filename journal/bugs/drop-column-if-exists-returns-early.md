# DROP COLUMN IF EXISTS returned while a node still used the column

**Found by** a model developer, by reading.

**Symptom.** One of three nodes could not read the catalog, so a `DROP COLUMN legacy` waited for it. A second `DROP COLUMN IF EXISTS legacy`
returned at once. The stale node then still answered `SELECT legacy`, and its `DELETE ... WHERE legacy IS NULL` deleted 20 of 60 rows that
were inserted afterwards.

**Cause.** A statement that found its column or table missing skipped the catalog barrier.

**Fix.** It waits for the barrier before it stores its record. `ALTER TABLE IF EXISTS` of a missing table does so too.

A stale node can still run such a `DELETE` while no drop has returned. The two statements are then concurrent, and the `DELETE` precedes
the drop. A later `ADD COLUMN` of the same name waits for that node, and its column starts as NULL.

**Cost.** Such a statement reads the leases, calls every node, and waits for an unreachable one as any alteration does.

**Test.** `StaleCatalogTest.alterationOfMissingNameWaitsForStaleNode`. Both cases fail without the fix.
