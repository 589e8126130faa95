# A reset connection between two workers hung a query

**Found by:** an independent model tester of the history area.

**How it showed:** After a fault of 2 s, a window query waited until its timeout and ended with `OUT_OF_RANGE`.

**Cause:** A fragment ended once its rows were handed to gRPC. When its stream then failed, no fragment on either node was known to use it.

**Fix:** `PeerLinkTracker` remembers the links of a fragment until the coordinator ends the query, and reports their failure to the
coordinator. The fragment itself still releases its snapshots and memory at once.

**Cost:** A link that fails after it has delivered everything fails the query too, with `UNAVAILABLE`.

**Test:** `QueryLifecycleTest.linkThatLosesRowsOfAFinishedFragmentFailsTheQuery`, which fails without the fix.
