# The dashboard hid or distorted incidents

**Found by:** a model that caused each incident on a local cluster and watched the page in a browser. There is no reproduction case.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A scheduler that was active again drew a flat line over an outage of 85 s | The chart joined any two consecutive samples, and the history was bounded by count | Samples over 3 s apart have a marked gap between them, and expire by age | `SchedulerServerTest.saysWhyNoSchedulerIsActiveAndThenDrawsGap` |
| No warning while a paused tenant's writes were refused | Only a table below the first screen had it | A warning names the tenants and the cause | `SchedulerServerTest.warnsOfRefusedWritesAndCountsNoBacklogOfSilentNode` |
| No warning, and `failing_jobs` 0, with a quarantined job | The scheduler counted only jobs in its queues, and an owner withdraws a failed one | Each status has the node's number of failed jobs | `IncidentStatusTest.countsAllQuarantinedJobsAsFailing` |
| A failover removed the warning about a killed node | A term learns its state from connected peers only | [The expected nodes are stored](../expected-nodes.md) | `IncidentStatusTest.keepsLostNodeAcrossFailoversUntilItReturns` and the three after it |
| Without the store, each scheduler said only that it is the standby | The error was a constant | A standby that reaches no active scheduler says so, with the store's error. `pool` commands get the same text | `SchedulerServerTest.saysWhyNoSchedulerIsActiveAndThenDrawsGap` |
| A paused node's backlog counted twice for 10 s | Its last status counted until its stream's timeout of 15 s, but its shards move after 3 s | A node whose heartbeat is 1 s overdue is marked as silent, and left out of the backlogs | `SchedulerServerTest.warnsOfRefusedWritesAndCountsNoBacklogOfSilentNode` |
| A deleted tenant stayed listed, also in `pool shares` and the metrics | Neither the node nor the scheduler ever dropped a policy | The node reports the deletion | `IncidentStatusTest.stopsListingDeletedTenantUntilItIsCreatedAgain`, `SchedulerServerTest.removesMetricsOfDeletedTenant` |
| A token with a non-Latin-1 character was reported as a dead scheduler | `fetch` rejects such a header, as it does a failed connection | The page percent-encodes it, and the scheduler refuses it | `SchedulerServerTest.rendersPoolInBrowserWithNamesAsText` |
| Each refresh took the focus from the failover link | The link was replaced | Unchanged elements stay | `SchedulerServerTest.marksFiguresAsStaleAndLinksToSuccessorWhenSchedulerHangs` |
| Long names were cut beside empty space | A fixed maximum width | Names take the free width, and then wrap | `SchedulerServerTest.warnsOfRefusedWritesAndCountsNoBacklogOfSilentNode` |

Repeating the incidents in a browser after these fixes showed two more:

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Three of four idle nodes were reported as disconnected after SIGTERM | They exited within 1.3 s, before a heartbeat could say that they were draining | A stopping node sends its status at once | `IncidentStatusTest.reportsNoNodeThatStopsBetweenTwoHeartbeats` |
| A node within its bound was shown at "180% of row bound" | The figure is of the admission limit | The label says so | `SchedulerServerTest.warnsOfRefusedWritesAndCountsNoBacklogOfSilentNode` |

**Cost:** One GET and one PUT of `scheduler/nodes` in each term, and a PUT after a second in which a node has joined or left.
A tenant without jobs also leaves the lists while no node of its group is connected.
