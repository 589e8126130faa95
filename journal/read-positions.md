# Reading all shards at one commit position

## Problem

Each owner took its snapshots after its own fetch. With no fault, 1% to 13% of the sums over a table of transfers were wrong. An `UPDATE`
or `DELETE` with a subquery ran up to 16 rounds of snapshots, and still missed a match that moved between shards.

The engine had only a latest state: bits are cleared in place, sorted runs leave out hidden rows, and an install drops versions.

## Options for the state at a position

| Option | Assessment |
|---|---|
| Derive any earlier state from the latest one and a log of hidden rows | Not built. Sorted runs, clustered runs and merge outputs all omit rows that were visible earlier, so each would need to keep them |
| Publish every slot by itself, and retain the states | Simple, but a lagging owner could no longer combine slots into one batch, and small pieces into one delta block |
| Retain states, and derive those within a batch | Chosen. Such a state is the one before the batch plus a prefix of its rows, unsorted. A snapshot already ignored change log entries at or below its sequence for file rows; it now does so for all |
| Retain only on demand: owners hold their states, then agree on a position | Cannot miss, and costs ingest nothing, but adds two exchanges between all nodes. Chosen as the fallback |

One thread published 2M skewed rows of two columns, in slots of 20 rows and batches of four slots. The figures are process CPU time in five
alternating rounds after one for warm-up, on a machine with a load average of 70.

| Variant | ns per row | Median |
|---|---|---|
| No positions | 515, 565, 515, 525, 495 | 515 |
| Derived states, discarded at once | 540, 505, 555, 530, 580 | 540 |
| Derived states, 200,000 rows retained (4 MB charged) | 550, 545, 565, 580, 490 | 550 |
| One batch per slot, same retention | 585, 565, 565, 505, 520 | 565 |

The ranges overlap. The guess that one batch per slot would be clearly slower was not confirmed at this size. Retention may cost
about 5% of publication, so a shard retains states only for a minute after a query of several owners.

## Progress

No fixed retention suffices for an owner whose plans arrive late while other queries advance it, and a restart at a new position would miss
again. The restart therefore negotiates. That lets retention be short (1 s) and yield to any shortage of memory. The same path serves a coordinator
that cannot reach the leader, so the position call needs no retry logic.

A read used to wait until a fetch had brought its shard to the leader's end, which moves under a feed. It now waits for a fixed position.

A negotiation needs a second exchange: the coordinator takes a node's first message as proof that it has its snapshots, and
could otherwise return rows before an owner fails.

## Continuity

The leader skipped to a shard's `needed_slot` without checking that the owner had the entries before it. That slot passes an attached owner
if a successor flushes during its replay, and the successor's attachment is then lost with the leader. Only the node's lease kept the former owner
from serving.

Checking cumulative row counts at the owner was rejected: the first section of a replay has no baseline unless the manifest stores one. The leader
instead stores the highest `next_slot` that it has read in the manifest, and answers no owner behind it.

## Mistakes

- The cancellation handler of retained states was set after their bytes were charged, so arbitration found nothing to cancel. A test caught it.
- The first test of continuity passed without the rule. It failed only the PUTs below `slots/`, and the successor's attachment survived.

## End to end

One run of each build: the sale's six tenants on three nodes, 21,600 offered rows/s and 250 queries/s, on four CPUs that other
work saturated. Both were overloaded, so the latencies show nothing about either. A comparison on idle CPUs is still due.

| Build | Wrong answers | Node CPU, s | Lookup p99, s |
|---|---|---|---|
| 0.3.0 | 0 of 11,155 | 101 | 23.6 |
| With positions and atomic admission | 0 of 11,155 | 92 | 19.2 |

A lighter load had one writer of 1,000-row batches and one reader, on six shards and three nodes, with a load average of 50. The builds
alternated. The figures are p50 / p99 in ms, and differ more between the runs of 0.3.0 than between the builds.

| Build | Ingest | Lookup | Range scan of all shards |
|---|---|---|---|
| With positions | 53 / 133 | 26 / 57 | 47 / 100 |
| 0.3.0 | 50 / 108 | 20 / 55 | 31 / 74 |
| With positions | 42 / 91 | 21 / 58 | 39 / 96 |
| 0.3.0 | 61 / 150 | 31 / 84 | 50 / 137 |
