# Runs of the promise check

## Before the last fixes of 0.3.0

`python tools/promise-check/local_run.py DIRECTORY`, with all processes on one 32-core machine that other work loaded.

| Commit | Run | Load average | Result |
|---|---|---|---|
| `e24d09b4` | 16 nodes, 7 faults | 130 to 250 | No wrong result. **27 gaps above their limits, of up to 160 s, and 24 timeouts of `/health`** |
| `ca525573` | 16 nodes, all 14 faults | 60 to 87 | Passed |
| `998d94f4` | 4 nodes at the backlog bound, all 14 faults | 70 to 166 | No wrong row. **Two [needless `PARTLY_APPLIED` errors](bugs/unused-column-stops-statement.md), and 6 gaps above their limits, of up to 25 s** |

Two more runs at the backlog bound, at load averages of 146 to 258, also failed the gap limits and had no wrong row. The gap limits have not been checked on an idle machine.

## With transactions, streams, large writes and link faults

Four nodes on six CPUs, which the run saturated, on a machine with a load average of 105 to 150. **These runs cannot judge the gap limits.** All but the first had `--max-backlog-rows 30000`.

| Product | Scenarios | Faults | Result |
|---|---|---|---|
| `ecbd2fa0` | The four new ones | `log-leader-slow-upload` | No wrong result. **Six gaps of 2.4 to 4.1 s without a fault, and one of 59 s between merges** |
| `e79e12a5` | All | One of 21 | Abandoned without a check, because a killed node took 100 s to return |
| `e79e12a5` | The four new ones and `statement-history` | The seven of links | No wrong result in 6,806 committed history writes, ten of them above 64 MiB. **One gap of 2.7 s in writes and queries, just after the start.** In the faults of nodes, at most 4.5 s for writes and 9.8 s for queries |
| `4118b476` | All but `many-producers`, `large-statements` and `large-repeats` | The 14 of processes, the last four without clients | No wrong result in 6,677 acknowledged load writes and 4,357 committed history writes, 12 of them above 64 MiB. **12 gaps above their limits, and 3 timeouts of `/health`.** After the total outage, writes paused for 142 s, queries for 121 s and merges for 234 s. Simulations also used those CPUs then, and the nodes' ports opened about 45 s after their start |

Starvation is the suspected cause of every gap; it was not isolated.

## With link faults

No run had a wrong result, and none passed.

| Product | CPUs | Run | Result |
|---|---|---|---|
| ecbd2fa0 | 6, saturated | The new scenarios, 1 fault | 7 gaps above their limits |
| e79e12a5 | The same | Everything | Abandoned unchecked, because a restart took 100 s |
| e79e12a5 | The same | 5 scenarios, 7 link faults | Gaps of up to 2.7 s at the start. Every fault was within its limit |
| 4118b476 | The same, shared with simulation seeds | All but 3 scenarios, 14 faults | 12 gaps and 3 timeouts of `/health`. After the total outage, writes paused for 142 s (limit 74) |
| b8cd3657 | 12 of its own, on a busy machine | Everything, 21 faults | Writes paused for 2.1 s, 7 s after a blob server's pause, and queries for 2.7 s, 29 s after the total outage. No write gap followed that outage. After the last fault, one node stopped at a SIGHUP that the script had not sent |

## On separate machines, before the release

Question: does the check pass on this version with power loss, which one machine cannot inject, and are the gaps of `b8cd3657` the
product's or the busy machine's? Smallest cluster: one machine for each of the 11 servers and one for the clients, 40 cores in all, as in
[the earlier runs](commit-log-at-scale.md#1-the-promise-check).

The clients and 15 of the faults were those of `local_run.py`, with heaps of 1 GiB on nodes of 4 cores. Ten power losses replaced the six kills: each node and blob server in turn, one scheduler, the pool,
and all servers. Faults began at fixed times, so **some left less than 15 s without a fault, and a few overlapped**. A slow link's rate was divided among its senders. The hosts took up to 75% of a machine's CPU time in single seconds.
These are the first two runs. **Neither had a wrong or lost row,** or a server that stopped by itself.

| Product | Checked rows | Seconds outside faults | Result |
|---|---|---|---|
| `b9e363cd` | 4,532,523 | 320 | **Failed on a merge gap of 452 s, which the script caused:** the monitor's commands refused a token file that every user could read, during all power losses. No write or query gap exceeded its limit |
| `3b9dcae7` with the fixes `4271934e` and `33967472` | 5,694,160 | 436 | Passed |

| Longest write and query gap, s | Limit | First run | Second run |
|---|---|---|---|
| No fault | 2 | 1.4, 1.5 | 1.6, 1.1 |
| Blob server, scheduler, executor or pool, unless a node's fault overlapped | 2 | 1.5, 1.4 | 1.4, 0.6 |
| A node's power loss | 15 | 3.5, 3.5 | 2.9, 4.3 |
| Other faults of nodes | 15 | 7.1, 5.3 | 3.7, 7.6 |
| Split group | 15 | 2.6, 9.9 | 8.5, 11.5 |
| Slow store | 15 | 0.7, 1.5 | 7.9, 9.8 |
| Power loss of all servers | 81 and 80 | 37.4, 37.9 | 43.0, 49.3 |

The first run's gaps showed two causes that can exceed 2 s, and each then did in a measurement of its own: [drop markers](bugs/drop-markers-stall-starting-node.md) and
[large records](bugs/large-record-stalls-small-writes.md). The gaps of `b8cd3657` fit them, but its logs were not kept.

What remains:

- The margin without a fault is small. The gap of 1.6 s came while two blob servers had 40% steal.
- In the first run a leader with 40% steal and allocation stalls was replaced without a fault of its own, which took 2.5 s. Another node's fault had not ended, so the limit was 15 s.
- The second run's gap under the slow store ended only with that fault. Each node could send 2.7 MiB/s, and two gave up their shards because of their slow uploads.
- A blob server with 20 to 47% steal needed 33 s to start after its power loss, where others took about 10 s. It was not traced.

## On separate machines, at `754c9a90`

The same check on 12 new machines, run once. It preceded two last fixes of memory use in queries, `ab73f78f` and `3c2b3bd9`.

**It failed on four gaps above the limit of 2 s.** No row was wrong or lost, in 6,190,680 checked rows and 497,925 answered requests, and all servers were healthy at the end. 479 s were outside the 25 faults.

The second blob server had 44% steal over the whole run, and the other servers 2 to 13%. It had 40 to 90% during each of the four gaps, and in three of them it was one of only two blob servers.
That is the likely common cause, but no run isolated it, and it does not make this run a pass.

| Gap | When | What the logs show |
|---|---|---|
| Writes, 2.5 s | Without a fault, 19 s after the clients' start | No warning and no change of leader. All three open writes returned together, and a node then left the short lease. The nodes' CPUs were at least 65% busy. **The cause was not found** |
| Queries, 3.7 s | 20 s into the blob leader's inbound partition | A shard of the probed table was handed over just as the second blob server, with up to 90% steal, missed its heartbeats for 0.8 s. The store had no quorum, and refused that shard's manifest and the nodes' lease renewals |
| Writes, 2.2 s | 4 s after the blob leader's power loss | A new leader existed after 0.8 s, but the two remaining servers then missed each other's heartbeats. Nothing was logged during the gap itself |
| Queries, 2.1 s | 5 s after the same power loss | A node released a shard of the probed table, and served it again itself 1.7 s later. This fits a [handover](../docs/internals/ownership.md) to a restarted node that did not claim the shard within 3 s; the logs do not confirm it |

So both query gaps came while a shard of the probed table changed its epoch on a slow store, which is where a fix would start.

| Longest write and query gap, s | Limit | Result |
|---|---|---|
| No fault | 2 | **2.5**, 1.8 |
| Blob server, scheduler, executor or pool, unless a node's fault overlapped | 2 | **2.2, 3.7** |
| A node's power loss | 15 | 4.4, 4.8 |
| Other faults of nodes, except the one that overlapped the split | 15 | 4.9, 6.8 |
| Split group | 15 | 3.2, 11.9 |
| Slow store | 15 | 9.9, 7.7 |
| Power loss of all servers | 81 | 70.6, 72.3 |

After the power loss of all servers, the blob servers took 16, 24 and 42 s to start, and the first two waited for the third, which was again the one with the most steal. Writes resumed 8 s after the store had a leader.

## On one machine, at `4c405ee6`

The whole check with 21 faults, once, on 12 CPUs of its own while the machine's other 20 were busy. No row was wrong or lost in 2,831,565 checked rows, and no process failed.

**It failed on two query gaps, of 4.0 and 2.1 s,** 50 and 54 s after the servers were healthy again from the total outage. Their cause was not traced. The run of `b8cd3657` also had a query gap after that outage, so
the fix of the drop markers was not the whole cause.

## The SIGHUP of `b8cd3657`

Its sender was not found, and it did not recur.

| Guess | Verdict |
|---|---|
| The kernel, for an orphaned process group with a stopped member | No. The servers, the clients and the script share one group, and all would have got it. Nor is any process stopped during the last seven faults |
| The product or one of its scripts | None sends that signal, and no native call of the product sends any |
| Another program's signal to a stale process id | Possible, and not shown. That machine had 32,768 ids, which its load reused within minutes, and the id of any thread of a node addresses the whole process |
