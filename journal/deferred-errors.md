# Errors of conditional subqueries as values

**Problem:** A subquery is a join, which runs for all outer rows. In a branch of `CASE` or `COALESCE` it could fail for a row that does not take
the branch. Guards, which restricted it to the outer rows of the branch, caused over ten bugs and left [five cases open](bugs/case-does-not-guard-every-subquery.md).

| Option | Assessment |
|---|---|
| Guard every subquery | Plans become [exponential](bugs/guarded-division-subqueries-triple-plan.md), and a `WITH` query has no single guard |
| Run without protection, and again with it after an error | Free without errors, but impossible after the first row is sent |
| A second query that searches for each subquery's errors | Simple, but reads every input twice |
| An error vector in every batch | Changes every operator and the exchange format, for all queries |
| **Error columns, added by the planner** | Three scalar functions and no change of an operator. A second query remains for errors that no row can carry |

[query-engine.md](../docs/internals/query-engine.md#errors-in-conditional-subqueries) has the rules.

## Numbers

Milliseconds on one node with 4 cores of a shared machine, as the mean of two runs' medians of 12. The outer table has 100,000 rows, the inner one
2 million, and all columns are `BIGINT`. No query has an error. Equal plans differed by up to 23% between runs.

| Subquery in a branch that all rows take | Guards | Error columns |
|---|---|---|
| `sum(a)` by key | 71 | 69 |
| `sum(a / b)` by key | 204 | 103 |
| `sum(a / outer.d)` by key | 263 | 182 |
| The same, and the branch excludes the 30% with a zero divisor | 206 | 137 |
| The same, and the branch has 1% of the rows | 81 | 27 |
| `x IN (SELECT a / b ...)` | 102 | 64 |
| `a / b` with `ORDER BY` and `LIMIT 1` | 330 | 217 |
| `coalesce` of two lookups with a division | 253 | 106 |
| `max(a)` with the key `outer.id - 1` | 68 | 69 |
| `max(a)` with the key `inner.id - 1` | 76 | 85 |
| `sum(a * b)` by key | 84 | 100 |
| `count(*)` by key with `a * b > 5000` | 48 | 67 |
| `EXISTS` by key with `a * b > 9000` | 29 | 42 |
| `EXISTS` by key with `a / outer.d > 900` | 100 | 133 |
| `sum(a / b)` by key, and the branch has 1% of the rows | 56 | 109 |

The last six are slower. An overflow had no guard, and so cost nothing; `EXISTS` and a failing key read their input twice; and a subquery that
is joined by key is computed for all keys, like one that cannot fail. Arithmetic whose type excludes an overflow, as that of most decimals, adds nothing.

## Failures

- The first version computed a subquery for the outer values of all rows. That took 156 ms instead of 93 for the branch with 1%, and is quadratic without a key. The
  branch's conditions on the outer row now filter those values. Results do not depend on that filter, so it can omit any condition.
- An error query and its subquery showed the same group keys to one join, which gave wrong results for 28 of about 800 random subqueries. Each now shows only new columns.

**Not deferred:** the overflow of a `sum` beyond 38 digits, which arises in the aggregation and not in an expression.

**Test:** `DeferredErrorTest`, with `-DseedCount=1500` for the longer run.
