# Joins and aggregations on several nodes

## Problem

At 60M rows, four nodes ran `bench queries` only 1.3 times as fast as one; the target is 3. Rows were assigned to shards by
their whole key, so `lineitem` and `orders` both moved for every join. q18 took 1,907 ms on four nodes and 1,226 on one.

## The network

Five virtual machines with 4 AMD EPYC cores each, whose traffic passes through a tunnel in user space. Between two idle ones, with
plain TCP:

| | Measured |
|---|---|
| Round trip | Median 1.4 to 2.9 ms; the slowest of 21 took 2.5 to 23 ms |
| 1 MB, acknowledged | 10 to 17 ms |
| 30 MB | 120 to 170 ms, or about 200 MB/s |

One node takes 260 to 290 ms in the geometric mean, so three times as fast means about 90 ms, of which perfect scaling takes 70. The
other 20 ms pay for the client's round trip, the wait for the log and either four barriers or 1 MB of rows.

## Changes

Each row is one run that alternates the two groups query by query, with the literals of `bench queries`. The machines' speed
drifted by 15% between runs.

| Version | One node, ms | Four nodes, ms | Speedup |
|---|---|---|---|
| Before, on other machines | 289 | 225 | 1.3 |
| `DISTRIBUTED BY`, joins that keep a distribution, ranked join tables | 259 and 263 | 160 and 188 | 1.6 and 1.4 |
| And fewer hops | 256 | 165 | 1.5 |
| And statistics without a round trip, and local key filters from 4,096 words | 294 | 150 | 2.0 |
| The same, twice more | 305 and 253 | 133 and 130 | 2.3 and 1.9 |

`bench queries` itself, run on one group after the other at `cce21cc`, gave 271 and 162 ms, or 1.7 times. The target of 3 is missed.

- **`DISTRIBUTED BY`** is explicit. Hashing the first key column by default would send a whole day of `(order_date, id)` to one shard.
- **A join takes the distribution of its larger input** and moves only the other. That needs no rule in placement: if the two
  tables' shards have different owners, the smaller one moves. q18 fell to 360 to 540 ms, and `fact_join` from 1,553 to 150 to 175.
- **Key filters stay on their node** where the scan has the same distribution. A bitmap of order keys has 7.5 MB. Even the 250 KB
  for parts took 14 to 33 ms to exchange.
- **Ranked join tables.** A node has a quarter of the keys and all of their range, so a direct table would be too sparse. A bitmap
  with a count for each word gives each key its rank. It was not timed by itself.
- **Fewer hops.** A small build side travels with its size, few groups travel with their count, and sizes go directly to every node.
  q02 went from 150-225 to 110-130 ms. The gain in the mean is within the noise.
- **Statistics.** A trace showed reads of statistics before the queries, one for each table, at 11 to 27 ms. They had been
  cached for only 2 s for small tables. Now the size of the local shards shows whether they still hold.

## What remains

A trace of the coordinator's waits, before the last change:

| Query | Total, ms | CPU time / 4, ms | The rest |
|---|---|---|---|
| q02 | 104 | 7 | Ten barriers of 1 to 13 ms, which also wait for the slowest node |
| q14 | 112 | 22 | Moving 750,000 rows, 45 ms; their key filter, 20 ms |
| `distinct_customers_by_priority` | 475 | 317 | Partial groups are nearly as many as the rows, so each row is hashed twice |

Scans with few groups gain 2.3 to 3.6 times. `price_percentiles` is 2.3 times *slower* on four nodes, because all 60M values move
to the owners of seven groups. Not built:

- A distributed selection for percentiles of few groups, by histograms.
- Reading small dimension tables on every node at the start, which would save about a third of the barriers of q02, q05, q07 and q08.
- Skipping the partial aggregation when it does not reduce the rows.
