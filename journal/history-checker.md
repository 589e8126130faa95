# Checking one commit order from outside

## Problem

The promise checker compared each key, or each single-shard table, with a reference. It could not see a write that was
half visible across shards, which is what 0.3.0 did: up to 13% of the sums over a table of transfers were wrong while the
checker passed. The commit log needed a check that fails on 0.3.0, written before its code.

## Options

| Option | Finds | Misses or costs |
|---|---|---|
| A constant sum over transfers | Half of a write | A stale but consistent read, two queries with opposite orders, a refused write that applied whole |
| A search for a linearization, as in Knossos | Everything | Exponential in the writes with unknown outcomes, and a tenth of the recorded writes have one |
| Registers with one writer each, and a cycle search, as in Elle | All of the above, in linear time | Says nothing about two writers of one key |

We took the third. A register is 2 to 400 rows with random 48-bit amounts, so its count and sum name one step, and a
query of all registers stays small. Real time enters the graph as a chain of end times, which takes a linear number of
edges instead of a quadratic one. Three direct scenarios cover several writers of one key: `write-skew`,
`feed-beside-update` and `truncation-order`.

A register ends at its first write that is refused or has an unknown outcome. Repeating that write, as the older
scenarios do, would hide what the failed attempt had changed.

## Does it fail, and only then?

Each scenario ran once for 30 s on three nodes of 0.3.0, without faults. The control has one table of one shard, for
which 0.3.0 does promise an order, except for subqueries.

| Scenario | Violations | In the control |
|---|---|---|
| `blind-history` | 62 partial writes in 82 queries | None in 174 queries |
| `statement-history` | 251 in 180 queries | None in 420 |
| `truncation-order` | At the second probe | None in 171 |
| `feed-beside-update` | 5 of 20 probes | None of 42 |
| `write-skew` | 10 of 10 | 11 of 11, as documented for subqueries |

A query can have one violation for each register. These runs showed only partial writes; `test_history_checker.py` has a
history for each other kind.
