# A takeover reserve that follows the load

## Problem

A node kept half of its backlog bound for the loss of a member, because all of that member's backlog may be in one shard. In
`flash-sale-large.json` each of three nodes has eight busy shards, and a survivor inherits only half of them. Runs above multiplier 8 were
refused at 47% of the bound. At 16, a node's usual backlog leaves room for a delay of 0.75 s (computed).

## Options

| Option | Outcome |
|---|---|
| A fixed limit of two thirds | Leaves a third to a table with one shard, which had half |
| A limit that follows the placement | Any table may take the load, and the default table has about one shard on each node |
| No fixed successors: count the largest half of each table's shards | 57% at best ([computed](merge-overlap.md#not-built)), and 43% for one shard |
| Placing the shards by their backlog at the takeover | A dead node cannot report it, and one shard cannot be divided |
| Promises in messages between members | They must survive restarts and partitions, which the catalog already does |
| **Claims in the catalog, with a fixed successor for each shard** | Chosen |

## Design

A member's claim has an *admission*, the most that it holds, and an *exposure*, the most that any one successor inherits from it. The catalog
is written with `If-Match`, so each update can keep the invariant that one member's admission and another's exposure add up to at most 100%.
A member lowers a limit on its node first, and in the catalog once its backlog is below it. It raises one in the catalog first. A silent member
therefore blocks only a change, and no step depends on the pool or on a clock.

A busy member requests the exposure at which it would reach both limits together: s / (1 + s), if its heaviest successor gets the part s of
its backlog. All members move toward the largest request. A group in which no one's load is spread never writes a claim.

- **A shard without a successor counts toward every member.** So a new table or a moved shard needs no update before it takes writes.
- **A member without a claim has the exposure that the others leave.** So a join needs no agreement.
- **A loss clears all claims.** The reserve is used up then, and two survivors would otherwise wait for each other's merges to get back to half.
- **Flushes and merges still follow half of the bound.** Larger deltas would be cheaper, but the whole gain is meant for delays: 1.2 s in place of 0.75.
- **The exposure has shares like the admission limit.** Otherwise a large tenant would fill it, and lock out a small one.
- Files and their metadata keep the former reserve.

## Cost

A table with one shard gets its half back within three rounds of catalog updates, which start when its node holds 15% of the bound. It has only the
current exposure while a member is silent, or holds more than half of its own bound.

## Checks

`ReserveNegotiatorTest` runs members with random delays, restarts, joins, new tables and silent periods, and checks every possible loss after each
step. It fails without either of the two ordering rules. `TakeoverBacklogTest` fills three real nodes with the pool down, and removes one.
