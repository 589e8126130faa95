# The scheduler at ten times the design scale

Problem: `bench region --scale 10` has 35,000 peers. The machines allow 20,000 open files a process, so one process cannot give each its own connection. With two peers to a connection, the p99 dispatch was 100-115 ms against a target of 50, with the scheduler's thread 55% busy and its machine's network tunnel 77% busy.

## What to partition

A profile of the active scheduler under steady load put 38% of its CPU time in the transport threads, 15% in the collector and 42% in the scheduler's thread. That thread's profile is flat, mostly hash-table cache misses; choosing a tenant is 2% of the process. The decisions therefore fit one core. The connections do not fit one process.

| Design | Verdict |
|---|---|
| Partition by tenant | A node serves many tenants and an executor must serve all, so each peer needs a connection to every partition, or executors must migrate to keep the shares region-wide. Not built |
| Partition by node, each partition with its own executors | A tenant's share spans partitions, so it needs a second, slower protocol for shares, and a standby for each partition. Not built |
| A tier of connection proxies | Exact shares, but a fifth role to deploy. Not built |
| Every scheduler accepts peers, and a standby relays them to the active one | Exact shares, no new role, and a failover breaks only one process's connections. Chosen |

A relay batches its peers' messages every 2 ms, so the active scheduler's machine receives 500 messages a second from it instead of about 7,000. Peers no longer keep an idle connection to each standby, and no longer search for the active scheduler. The price is one more hop for most peers, and that restarting a standby now makes its peers reconnect.

## Runs

One run each, on virtual machines with 8 to 10 drivers on other machines. The schedulers are pinned to 8 cores in all and have 4 GiB of heap in all. The hypervisor withheld up to 17% of a machine's CPU time, differently in each run, and several changes went in between runs, so the rows do not give each change's own gain.

| Run | Schedulers' cores | Change | Dispatch p50, p99 | After the kill |
|---|---|---|---|---|
| 1 | 3, 3, 2, shared with the tunnel | Relays; ZGC; held jobs expire without a scan | 13, 288 ms | Collapse: the peers never all reconnected, 54 attempts fenced |
| 2 | 3, 3, 2 | Paced registration, long relay timeout, deferred jobs stay deferred, no scans of all peers in a tick; Shenandoah | 13, 82 ms | All peers back in 7 s; service 89% |
| 3 | 2, 2, 2, 2 | C1 compiler only | 163, 2,296 ms | All peers back in 4 s, then collapse |
| 4 | 2, 2, 2, 2 | Wide relay window; C2 with less inlining | 15, 163 ms | Service 93% |
| 5 | 3, 3, 2, with spare cores for the tunnel | ZGC; no long jobs during recovery | 20, 1,025 ms | 82 attempts fenced |
| 6 | The same | Cheaper JVM options for the drivers; executor timeouts wait after a failover | 14, 54 ms | Service 88%, none fenced |

- **The first collapse.** The successor's thread fell 5 s behind while all nodes resent their jobs, the 2 s relay timeout expired, and that made 17,000 peers register again. Registrations are now answered 250 at a time behind the queued work, and the relay timeout is 8 s. While a relay is late, no peer times out. Nodes had also resent 80,000 refused jobs, only to have them refused again.
- **The second collapse** was ours too. Each stream may have 32 unprocessed messages. For a relay that is 64 ms of batches, so a longer delay of the event loop limited the relays' throughput, their peers timed out and connected to the active scheduler directly, and it reached the limit on open files. We first blamed the compiler. The window is now 2,048 batches.
- **Run 5 measured the drivers**, whose machines had no idle CPU: a task waited up to 88 ms (p99) for a driver's thread, against 4 ms for the scheduler's. Their late heartbeats made live executors time out 7 s after the kill, so timeouts now wait for 15 s after a failover.
- **The burst took 10,000 idle slots** in run 4, in the seconds when the other tenants' nodes had not reconnected, and all those jobs were preempted. Jobs estimated at over 10 s now wait until the reconnections stop. Interrupted attempts fell from 45,000 to 33,000-39,000.
- **Collector.** Generational Shenandoah keeps compressed pointers and uses huge pages, and held 250 MiB where ZGC holds 550 MiB. We measured no clear difference in latency, and some JDK builds lack it, so ZGC stays. With C1 alone the scheduler's thread was 57% busy, against 34-42%.
- **Two cores are too few** for the active scheduler: its event loop's p99 delay was 45-68 ms in run 4, against 4 ms on three cores in runs 5 and 6. The collector and the hypervisor both took CPU time from it.

A seventh run, with the same scheduler code, 3 cores for each scheduler and ten drivers, had a dispatch p50 and p99 of 10 and
60 ms, a failover of 3.9 s, 90% of the samples at share and 79% service, and fenced nothing. The p99 dispatch from the burst
onwards was 8.4 s. So service through a failover varies from 79 to 93% between runs that do not collapse.

A reading of the failover code found no defect, and one untested explanation of the collapses: an executor leaves after 3
unanswered heartbeats, so once the event loop is over 3 s behind, executors may keep registering again and add to its load.

## Whose latency it is

In run 6, the p99 wait was 4 ms for the active scheduler's thread, and 6 ms for a driver's thread. An empty round trip through the tunnel (a TCP connection to a closed port) took 2.4-3.6 ms at the median and 8-12 ms at the p99. A dispatch crosses the tunnel two to five times and waits for a driver's thread three times, so the tunnel accounts for about half of the median and the scheduler's thread for under a tenth of the p99.

Without the tunnel, on a 32-core virtual machine with the schedulers on 8 cores and the drivers on 16, all with the code of run 6. Other work used the remaining 8 cores heavily in the first three runs.

| Schedulers, drivers | Transport threads | Assignment p99 | Scheduler's and drivers' threads, p99 | Samples, service | Fenced |
|---|---|---|---|---|---|
| 3, 4 | Default | 385 ms | 7, 26 ms; the drivers' cores were 97% busy | 86%, 83% | 0 |
| 3, 2 | 3 in a driver | 39 ms | 9, 2.6 ms | 42%, 45% | 5,834 |
| 4, 3 | 3 in a driver, 2 in a scheduler | 26 ms | 4, 2.7 ms | 92%, 92% | 0 |
| 3, 2 | 3 in a driver | 6.9 ms | 1.0, 0.4 ms | 92%, 92% | 0 |

The second and fourth rows are the same command. In the second, the successor's event loop stayed 2-3.7 s behind until the run ended. We expected the choice among 400 backlogged tenants to be the cause, but a profile of the catch-up in the fourth run gave it 3% of that thread. Handing messages to the transport threads and waiting on the task queue were about 40%. After a failover of three schedulers the successor holds half of all connections itself, so the next thing to try is an active scheduler that sends its own peers to the standbys.

## What P5 can mean for a tenant with 4,800 short jobs

The checker now adds up the logs of all drivers, so the tenant with 20% of the load is one tenant; before, each driver had its own. That tenant's entitlement is its demand, and it starts 1,600 jobs a second. With a dispatch time of L, 1,600 x L of its jobs are always between submission and their slot. Whenever its demand reaches a 30 s minimum, it therefore holds less than that minimum, by 0.1-0.7%. No policy removes this while L exceeds 0.3 ms. In run 6, about 15 of 180 samples missed in this way, 5 in the failover and 1 at the burst's arrival, and 9 may miss. We left the rule as it is. The report adds `worst_near_sample_fraction`, the samples within 1% of the share, which is not a pass criterion.

A simulated scheduler that never fails, has no limit on slots and starts every job after a constant delay shows how much of
this is the rule's. It has Poisson arrivals, jobs of 1 to 5 s, the checker's 180 samples, and 100 trials a row.

| Jobs a second | Delay | Samples at share, mean | Trials that reach 95% |
|---|---|---|---|
| 1,600 (the largest tenant at scale 10) | 0.2 ms | 100% | 100% |
| | 1 ms | 95.2% | 65% |
| | 3 ms | 94.9% | 53% |
| | 10 ms | 92.9% | 24% |
| 160 (scale 1) | 7 ms | 97.2% | 99% |

So at scale 10 that tenant has no samples to spare for a failover, however short, unless a dispatch takes less than a network
round trip.

## A takeover without the lease timeout

A standby now takes the lease as soon as its relay fails and the active scheduler's port refuses the next connection. It must
have had a working relay, so two schedulers that cannot reach each other do not take turns. One run at 89a9916, on 4 scheduler and
8 driver machines of 4 cores: the successor was active 0.67 s after the kill, where the lease alone takes at least 1.2 s. The drivers
saw no dispatch for 1.4 to 3.7 s, the worst tenant's service was 93.8%, and no attempt was fenced.

The largest tenant was at its share in 88.9% of the samples. Five of its 20 misses followed the kill; the others came with a
healthy scheduler, at a median dispatch of 10 ms. Every tenant was within 1% of its share in 95.6% of the samples. The layout differs
from the earlier runs', so the change's own gain in service is unknown. Most of the remaining gap is the registration of 35,000 peers.
Standbys that mirror the active scheduler's state would remove that, at the price of a replication protocol. They were not built,
because the simulation above shows that the run would still fail about half the time.

## Region results, as published at d327972

| | Scale 1, 8 cores shared with other work | Scale 1, 10 driver and 3 scheduler machines | Scale 10, 32-core machine | Scale 10, 10 driver and 3 scheduler machines |
|---|---|---|---|---|
| Jobs a second | 808 | 811 | 7,999 | 8,040 |
| Assignment p99 (target 50 ms) | 6.4 ms | 12.6 ms | 6.9 ms | 48.4 ms |
| Dispatch p50, p99 | 2.4, 6.4 ms | 7.3, 15.1 ms | 2.8, 7.5 ms | 9.7, **60.1 ms** |
| Scheduler's thread p99 | | | 1.0 ms | |
| Drivers' threads p99 | 0.6 ms | 1.2 ms | 0.4 ms | 2.9 ms |
| Time without a dispatch at failover (target 10 s) | 3.6 s | 1.9 s | 3.8 s | 3.9 s |
| Running attempts discarded | 0 | 0 | 0 | 0 |
| Most work lost by a drained or preempted job | 1.4 s | 0.21 s | 0.38 s | 0.21 s |
| Worst tenant's samples at share (target 95%) | 97.2% | 96.7% | **92.2%** | **90.0%** |
| Worst tenant's service (target 90%) | 90.6% | 97.5% | 91.7% | **79.0%** |

Scale 10 has two limits:

- **It does not keep the fairness promise through a failover.** The successor needs 8 to 15 s to catch up, and some tenants are below their share in more than 5% of the samples.
- **The successor has little CPU to spare.** The same command, while other work loaded the machine's remaining cores, had an assignment p99 of 39 ms, but the successor never caught up: service fell to 45%, and 5,834 attempts were discarded. Under the same background load, four schedulers with two transport threads each (`--scheduler-count 4 --driver-count 3`, `JAVA_TOOL_OPTIONS=-Dio.netty.eventLoopThreads=2`) had a p99 of 26 ms, 92% service and no discarded attempt. With saturated drivers (`--driver-count 4` and the default thread count) the p99 was 385 ms.
