# Stopping a node gracefully failed a query in flight

**Found by:** reading the code behind the promise that a query in flight finishes on its snapshot.

**How it showed:** On three nodes, a window query was paused after its first batch, with its one partition on node 2. After SIGTERM to
node 3, it failed with "A node of the query is stopping". Paused scans, sorts and joins survived a drain, a merge and a stop.

**Cause:** A stopping node ended its links as soon as its own fragments had finished. Every fragment that had sent on one of them failed.

**Fix:** A node that has sent to other workers counts the query as running until its coordinator ends it. An exchange between all nodes
also opens its links before the first result, because a stopping node accepts no new one. A move of a shard needed no change: the former
owner keeps the snapshot.

**Cost:** A stop waits for such queries too. A query that outlasts `--shutdown-grace-seconds` still fails with `UNAVAILABLE`.

**Test:** `QueryLifecycleTest.linkThatLosesRowsOfAFinishedFragmentFailsTheQuery` checks that the finished sender still counts the query.
On real processes, the case above failed on 0.2.0 and passes now, once each.
