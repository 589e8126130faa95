# UPDATE and DELETE that read other rows

## Problem

An owner evaluates a mutation as a function of one row, and subquery results were constants in it. So correlated subqueries
were refused, results were limited to 16 MiB, and every shard received and indexed all keys of a batch.

## Options

| Option | Verdict |
|---|---|
| Compute whole new rows in a query and upsert them | Rejected: it overwrites concurrent updates and revives deleted rows. Not built |
| Send every shard a map from the correlated values to the results | Rejected: bounded by one message, and a row with a new value has no entry. Not built |
| A query selects the keys, each with the values that depend on other rows; the owner computes the rest | Chosen. Parts have disjoint keys, so they are checked and staged one by one, like those of an `INSERT` |

The owner compares the columns that a subquery has read with their values in the query, and skips a row that differs. A
subquery below `CASE` or `coalesce` is not separated from it, because it could fail for a row that never reaches it. An
uncorrelated subquery takes this path above 8 MiB of heap, about 25,000 rows.

It is slow, because each key is looked up for the check and again, often twice, for the change. On a shared 32-core machine, in two
runs, a correlated `UPDATE` of 3M rows took 19 and 20 s, and a `DELETE` of 1.5M by subquery 22 and 26 s. Lookups were
46% of the nodes' samples and decoding the keys 15%.

## Batches

In a profile of a JDBC batch, decoding and evaluating each row's own expression was 42% of the statement's samples. Changes of
distinct keys that differ only in constants now share one expression with arguments, and each shard gets only its keys.
Splitting by shard alone gained about a fifth, on a machine too busy to say more.

20,000 updates through Arrow's driver, on a default local cluster on an 8-core virtual machine. Median of 12 batches, in ms,
for each of three alternating runs:

| | d327972 | Before | After |
|---|---|---|---|
| `SET n = ?` | 336, 312, 258 | 406, 412, 437 | 318, 314, 274 |
| `SET n = n + ?` | 252, 213, 220 | 487, 442, 448 | 302, 312, 310 |

d327972 had no check before the change, so a failing batch left some shards changed.

A batch of `INSERT ... SELECT` that read its own table evaluated every row before writing any: two executions of
`VALUES ((SELECT max(k) + 1 FROM t), ?)` stored one row. Running them in turn on the server would allow a final error after a
partial effect, so the server refuses the batch and our driver, whose `BatchUpdateException` can say how far it got, runs it row by row.
