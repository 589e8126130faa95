# A series of DROP PARTITION statements blocked another tenant's join

**Found by:** an independent model tester of the field area.

**How it showed:** After 400 drops on one table, another tenant's join of 10,000 rows took 76 s.

**Cause:** Each drop reopened the shard and started a computation of its bitmaps, which the next drop did not cancel. Those queued for one semaphore of all tenants, held it for a whole file, and tested each row against each tombstone.

**Fix:** The computation stops when its table is closed, and takes the semaphore for 64 pages at a time. The tombstones are indexed in a range map, and a row's value is encoded once.

**Cost:** None measured.

**Test:** `ShardTableTest.stopsResolvingVisibilityWhenStepListenerThrows`; `DroppedPartitionsTest` compares the map with the linear search.
