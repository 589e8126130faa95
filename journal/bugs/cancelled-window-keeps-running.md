# A cancelled window percentile kept its threads busy

**Found by:** an independent model tester of the query engine area.

**How it showed:** After `query cancel`, a node used over two cores for all 100 s that were observed.

**Cause:** One step computed 4,096 frames, each a copy and a sort, and nothing in it checked whether the query had ended.

**Fix:** `FrameAggregator` checks before each large frame and each group of states. Row-by-row text functions, LIKE and partitioning by a
long key now check at each value of 4 KiB or more.

**Cost:** A read of the clock at each check.

**Test:** `WindowEvaluationTest`, which fails without the fix.
