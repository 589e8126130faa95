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
