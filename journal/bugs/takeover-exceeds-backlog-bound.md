# A takeover took a node past its backlog bound

**Found by:** a `bench run` on three nodes that killed the busiest one 11 s after a long pool outage.

**How it showed:** Another node reached 1.8 times its row bound, which fails the run. A shard that did not fit in memory was unreadable until the pool had merged it.

**Cause:** A dead node's rows exist whoever owns them. Each node admitted writes up to 94% of its bound, and so had no room for them.

**Fix:** In a group of several, a node admits writes up to half of its bound. That holds for any placement and needs no messages, so it also holds in a partition. The last member uses its whole bound once it serves the inherited shards. Balancing keeps the room too. Flush and merge thresholds, urgency, the dashboard and the alert follow the admission limit.

**Not built:** A reserve that follows the peers' actual backlogs admits more, but lets one paused tenant take the room of every node in the group. Placing by backlog adds nothing when one member is lost, and cannot split a shard. Half of the *smallest* member's bound was built and removed, because one small node then throttles the group.

**Cost:** With unchanged flags, a group of several tolerates a pool outage for half as long, and merges smaller deltas. The recorded figures of such groups were not measured again.

**Measured:** Three nodes with a bound of 100,000 rows, three tenants of one shard, the pool down, and the busiest node killed at the bound. The peak was 188,284 rows before, and 94,009 after.

**Open:** The reserve covers one member with the same bound. It does not cover a second loss before the pool has merged the backlog, which would take a limit of the bound divided by the group's size.
No rule of admission can close either case. Two members may each hold half of the bound beside a third, and a lone node all of its own; the manual promises both. With the pool down those rows exist, and a survivor
either holds them or does not serve them. It does the former up to 1.2 times the byte bound.

**Test:** `TakeoverBacklogTest`, which fails without the reserve. `BalancingTest.staysWithinItsBoundAfterTakeover`, in which a node with a bound of 250 rows inherits 800, stays an expected failure.
