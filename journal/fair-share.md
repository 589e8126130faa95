# Fair shares: what decides who waits

The promise has three parts: the floor of a tenant's share at 30 s, the same in 95% of later samples, and 90% of its entitled slot time in every 120 s window. The first version met all three in the defined test, where every job is long. Each change below came from a load that it did not meet. All figures are simulated: the production scheduler, node client and executor classes in virtual time, with 0.5 ms links (`PoolSimulationTest`, `bench fairness --simulated`).

## Long jobs absorb every idle slot

Tenants with steady short jobs are below their share for a moment after each job. A burst of 180 s jobs takes any slot that falls idle and does not return it, so the steady tenants lose slots until their queues are never empty. No single wait reaches the preemption delay, so nothing corrects it.

Three loads, each with a 10,000-job burst: A is 80 tenants at 2 jobs/s of 3 s on 800 slots; B is 8 such tenants on 80 slots; C is 40 tenants at 0.1 jobs/s of 10 s on 80 slots. Each cell has the worst window's service fraction (0.9 passes), the p99 wait, and the preemptions in 300 s. Each row adds one change.

| Change | A | B | C |
|---|---|---|---|
| Preempt after one wait of 5 s | 0.890, 1.7 s, 1,443 | 0.810, 3.0 s, 463 | 0.830, 5.0 s, 147 |
| Add up the waits, weighted by the missing fraction of the share | 0.913, 1.5 s, 1,604 | 0.936, 1.6 s, 1,262 | 0.910, 4.2 s, 263 |
| Delay of 3 s | 0.933, 1.2 s, 1,696 | 0.947, 1.2 s, 1,402 | 0.958, 2.5 s, 352 |
| Count each wait in full, and leave headroom with no memory | 0.991, 0.3 s, 3,539 | 0.981, 0.4 s, 1,368 | 0.986, 1.6 s, 494 |
| Headroom with a 10 s memory (chosen) | 0.987, 0.4 s, 1,491 | 0.985, 0.4 s, 1,045 | 0.983, 1.8 s, 278 |

The first candidate was a delay of about 10 s. A checkpoint costs so little ([preemption](preemption.md)) that 3 s is better on every figure except the number of preemptions.

## The largest tenant absorbs all the waiting

`bench region` then failed the sample rule for the tenant with 20% of the load. Our first guess was the hand-over gap between two jobs in a slot, which no policy could fix. Printing the failing samples showed otherwise: the tenant was 60 of 480 slots short for seconds. Max-min order serves it last, and a 12% shortfall took 25 s to add up to the delay.

With 400 tenants, 4,000 slots, a burst and a 2 s scheduler outage (0.95 passes):

| Variant | Worst sample fraction | Preemptions in 170 s | p90 wait |
|---|---|---|---|
| Weighted waits, headroom with no memory | 0.83 (largest tenant) | 5,121 | 77 ms |
| Weighted waits, headroom with a 10 s memory | 0.88 (largest tenant) | 1,774 | 26 ms |
| Full waits, headroom with no memory | 0.93 (largest tenant) | 6,892 | 37 ms |
| Full waits, headroom from the lowest share of the last 3 s | 0.89 (burst) | 2,336 | 5 ms |
| Full waits, headroom from the lowest 1 s average of the last 3 s | 0.98 | 3,846 | 16 ms |
| The same over 10 s (chosen) | 0.98 | 2,902 | 9 ms |

Headroom means that a backlogged tenant does not grow past its lowest recent share while under 5% of the slots are free. It cost 0.6% of the slot time there. Taken from the instantaneous share, it held the burst below its own floor. It also idled 2.4% of the slots in the defined test, where shares only rise, so it is now limited to the number of jobs that tenants without a backlog started in the last second (load C: 0.975, 1.8 s, 313).

## Smaller findings

- **Debt starves.** With 61 tenants on 8 slots, a lag bounded at -10 slot-seconds made the burst repay its head start for 140 s, and its window fell to 0.67. The bound is now -3.
- **An empty queue is not satisfied demand.** The preemption delay restarted whenever a tenant's queue emptied, although it had refused jobs. The worst time to fair share fell from 11.8 s to 5.8 s with this fix and the shorter delay together.
- **Refused jobs lose their slots.** When 2,666 jobs ended together and only 2,000 were queued, the rest of the slots were lent out. Reserving them cut the worst time to fair share without preemption from 54.8 s to 27.9 s (30 s jobs).
- **A victim that does not stop** counted as already gone, so its tenant seemed to be at its share and gave up nothing more. A unit test found it.

## Why the sample rule passed narrowly

Real-time trials reached 95.5% of samples where simulated ones reached 99.4%. Simulating 15 ms links reproduced it, and the failing samples all looked alike: 3,199.3 slots held of 3,200. That tenant ends 30 jobs a second, and each slot is empty for one round trip to the scheduler, so a round trip of over 16 ms keeps half a slot empty on average. A loaded machine has such round trips.

| Option | Verdict |
|---|---|
| Assign more jobs than an executor has slots | Breaks the executor's memory bound. Not built |
| Keep a spare job queued on every executor | It is chosen minutes before it starts, by shares that no longer hold. Not built |
| The executor announces the end when only the last upload remains, and begins the successor when the slot is free | Chosen. One more message, so only for attempts of 5 s or more |

| | Before | After |
|---|---|---|
| Simulated with 15 ms links: worst sample fraction, trials passed | 0.065, 12 of 18 | 1.0, 9 of 9 |
| Real time, 60 trials at once on 8 cores | 12 of 60 passed | 0.994, 60 of 60, twice |

The second row also includes the scheduler's lower CPU use, and the machines differed.

## The order below the floor

The region's largest tenant still failed the rule in some simulated seeds, because the lowest slots-per-weight went first and every brief shortage fell on it alone. Simulated at scale 1 with 0.5 ms links and a 2 s outage, three seeds:

| Change | Worst sample fraction | Worst service | Interrupted attempts |
|---|---|---|---|
| None | 0.956, 0.933, 0.950 | 0.978 | 4,000 |
| Headroom applies from the first tick of a burst | 0.967, 0.922, 0.950 | 0.978 | 3,900 |
| The largest deficit in slots goes first (chosen) | 0.983, 0.983, 0.978 | 0.970 | 2,750 |

The second row is within the noise at this scale; at scale 3 without an outage it gave 0.956-0.978 against 0.939-0.978. Ordering by deficit before the first tick has computed a level gave a small tenant no slot at all, which a unit test found, so it applies only once the pool is short.

## Fairness results, as published at d327972

| Command | Passed | Time to fair share | Slot time discarded | Samples at share | Service in a window |
|---|---|---|---|---|---|
| `bench fairness --trials 60 --concurrent-trials 60`: 500 executors, 10,000 jobs, synthetic work | 60 of 60 | 5.7 s | 0.39% | 99.4% | 99.4% |
| `bench fairness --trials 1 --added-tenants N --executors 4 --slots-per-executor 4 --burst-jobs 200 --job-seconds 20 --real-merge-rows 32000000`, for N = 1, 10 and 60, on 4 cores with `MERGEPOOL_JAVA_OPTIONS="-Xms13g -Xmx13g -XX:-UseZGC -XX:+UseParallelGC -XX:+UseTransparentHugePages -XX:+AlwaysPreTouch"` | 3 of 3 | 4.4 s | 1.4% | 100% | 99.3% |

An interrupted real merge discards its start-up, until its first merged rows: 0.12 s at the median and 0.64 s at most, in 399 interruptions. With 61 tenants on 16 slots, 7% fewer rows were merged than with 2 tenants.
