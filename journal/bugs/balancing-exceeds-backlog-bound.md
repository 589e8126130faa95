# Balancing took a node past its backlog bound, and stalled a rejoin

**Found by:** the promise check.

**How it showed:** A node's backlog reached 2.1 times its bound with the pool down. While two nodes rejoined, writes stalled for
4.7 s and queries for 5.3 s.

**Cause:** Every update of the catalog made a step of balancing, whatever the backlogs. The update that added a node already moved
shards to it, before it had read them, and each `CREATE TABLE` moved more.

**Fix:** An update assigns only shards without an owner. A node takes the rest of its share itself (`ShardBalancer`): it asks the
owners for their shards' backlogs, skips what does not fit in rows, bytes or files, prefetches, checks again, and then changes the
catalog.

**Cost:** A group stays unbalanced while the pool is down and the backlogs do not fit. Each step has two more calls to each owner.
The stall was not measured again.

**Test:** `BalancingTest.takesOnlyShardsThatFitWithinItsBound`. `PlacementTest` now balances through the steps of the receivers,
with the same limits. The first fails without the check of the rows.
