# A takeover can take a node past its backlog bound (open)

**Found by:** a `bench run` on three nodes that killed the busiest one 11 s after a long pool outage.

**How it showed:** Another node reached 1.8 times its row bound, which fails the run.

**Cause:** A dead node's rows exist whoever owns them. After an outage each of three nodes may hold 94% of the bound, so the two
survivors hold 141% on average, and 188% if those rows are in one shard. No placement avoids that.

**Considered, and not built:**

| Option | Why not |
|---|---|
| Claim a shard only when it fits | Its queries fail meanwhile, beyond the 15 s of a failover. With the pool down that never ends, and no merge can shrink a shard without an owner |
| Own it unloaded and do not count it | Its queries fail too, and the backlog would be under-reported |
| Keep room for a takeover | A shard cannot be split, so each node would have to refuse writes at half of its documented bound |
| Place by backlog | It lowers the peak only if some survivor has room, and adds manifest reads to every failover |

**What holds:** The tenant that inherits the rows is refused until merges catch up, and memory is limited by unloading.
Balancing [no longer adds](bug-balancing-exceeds-backlog-bound.md) to the excess.

**Test:** `BalancingTest.staysWithinItsBoundAfterTakeover`, marked as an expected failure.
