# A partitioned node under-reported its backlog

**Found by:** a run of `bench faults` (seed 1621466053).

**How it showed:** 1.5 s after a node was partitioned, the nodes reported 112,407 rows, and the manifests left 112,741 uncovered.

**Cause:** The log leader accepts batches for a silent owner. A status call fetched from the leader first, but could miss those rows in two ways, both of which the test forces. After 1 s without an answer it reported what it had. And if the node was a deposed leader, it answered its own fetch at once, because a status did not ask for the lease. Which of the two occurred in the run is not known.

**Fix:** A fetch for a status needs the leader's lease. A node that is cut off cannot know the number, so its status then has `is_backlog_stale`, which `node list` shows. It also has `max_unfetched_row_count`: the room and the grants that its leaders hold, which is all that they may accept. The audit of `bench run` allows such a node to lack the rows acknowledged since its last current status, within that range, which is at most what was free below the admission limit. Skipping such a sample was tried, and a review found that less strict. The bound is not affected, because the leader accepts only the room that the owner had reported.

**Not built:** Failing the call would hide a partitioned node from `node list`. Adding the range to the backlog itself would show a full backlog whenever a fetch takes 1 s, and balancing and the handover at a stop decide by that figure. An exact figure would need a leader that accepts nothing for a silent owner, so writes would wait for each takeover.

**Cost:** In an idle group, up to one GET for a status call.

**Gauges:** The periodic status had no such mark. It now has both fields once a leader has not answered for 1 s, and `mergepool_backlog_unfetched_rows` exports the range (`CreditTest.marksPeriodicStatusOfOwnerThatCannotFetch`).

**Test:** `GroupLogTest.marksBacklogAsStaleWhileAcknowledgedRowsCannotBeFetched`, which fails without the fix. `partitionedOwnerReportsRangeWithAllAcknowledgedRows` writes until the leader refuses. `partitionedOwnerReportsAllAcknowledgedRows` is the expected failure.
