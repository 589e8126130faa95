# The backlog bound in `bench faults`

## Problem

`bench run` fails when a node's backlog passes its bound by more than the batches in flight. A run of `bench faults` failed
on that check after a crash takeover. Commit 342d449 then turned the check off for `bench faults` and added another: a node
above its bound must acknowledge nothing. The change followed a failing run and had no review, so it was reviewed separately.

## Finding

**The exception is right.** A crashed node's un-compacted rows exist whoever owns them. The other nodes can take them past
their bound, or leave the shards without an owner until the pool has made room. With the pool down the second choice makes
saved rows unreadable for as long as the outage lasts, and no merge can shrink an ownerless shard. P4 promises latency only
within the bound, and backpressure at it, which a node above its bound applies.

**The replacement was weaker than the exception needed**, in two ways:

1. It exempted every node for the whole run, with no ceiling, whether or not the node had taken over a shard.
2. The new check starts again at every install and every change of the shard count, and each time tolerates the batches in
   flight. While installs arrive every second or two, a node that ignored its bound would pass. The check could fail only
   during a pool outage.

## Decision

A node reports its incarnation and the total of the backlog rows that shards had when it claimed them. Between two samples
of one incarnation, `bench faults` requires

```
peak backlog <= max(bound + batches in flight, previous backlog) + rows inherited between the samples
```

Without a takeover this is the check of `bench run`. After one, the excess can only shrink. The check on acknowledgements
stays. `LimitCheckTest` has the cases, including growth by one row behind an install, which the former check accepted.

Inferring takeovers from the owned shard count needs no new field, but gives no ceiling and misses a shard that arrives and
leaves between two samples.

## Removal

Nodes now [reserve room for a takeover](bugs/takeover-exceeds-backlog-bound.md), so the exception is gone, and `bench faults` has the
check of `bench run`.
