# A planner of our own replaces Calcite

## Problem

Comparisons with PostgreSQL and DuckDB found about twenty wrong answers and refusals of valid SQL at d327972. Most had one
of three causes in Calcite 1.41 as we configured it:

| Part | Example |
|---|---|
| Grammar | `2026 + 1 \|\| '01'` gave 2127; `a, b JOIN c USING (k)` joined `a` with `c` |
| Validator | `max(coalesce(x, '0'))` compared text; `ORDER BY 100 - x` read an output named `x` |
| Converter | `(SELECT sum(s.x))` did not aggregate `s`; a doubly nested reference to a group column read another column |

The columnar engine also needed decorrelation and a join order, which we had left switched off, and literals that change
in every run made the plan cache useless.

## Options

- **More rewrites before and after the validator.** The tree had several already. Each fixes one spelling,
  and none can see what the validator decides. Not built.
- **Calcite's parser with our binder.** It keeps the precedence errors, the quadratic time on long expressions, the quoting
  of `date`, and our two extra parsers for DDL and literal rows. Not built.
- **Our own parser, binder and optimizer.** Chosen. The cost is about 8,800 lines that we maintain, and no syntax for
  free.

## Decisions

- **Plan each execution.** Parameters and `now()` are constants, so `n * ?` has the type of its value, and the engine knows
  no parameters. Owners receive an `UPDATE` as expressions and no longer parse SQL.
- **Columns have identifiers until the last pass.** Most of the converter's errors were shifted column indexes.
- **Every subquery becomes a join.** Correlated conditions are lifted where that is possible. Otherwise the subquery is
  computed for the distinct outer values, which evaluates the outer relation again; one that could differ between two
  evaluations (a `LIMIT`, a window, a `DOUBLE` sum) is computed once. `NOT IN` is an anti join plus two counts, so the
  engine has no null-aware join.
- **Join order:** dynamic programming up to 9 inputs, greedy above. Estimates use row counts, primary keys and column
  ranges only.
- **A decimal quotient stays `DECIMAL`**, with 16 more digits instead of 6 in all. DuckDB's `DOUBLE` would be faster, but
  `UPDATE t SET w = w / 1` would change stored values. The price is an overflow error for a quotient of a sum above 10^20.
- **Announced parameter types.** Arrow's JDBC driver converts with `longValue()` or `doubleValue()` and accepts only a
  `BigDecimal` of the exact scale for a decimal, so `float64` loses least in arithmetic. It cannot tell `setInt(2)` from
  `setDouble(2.0)` there, so `n / ?` does not truncate for either.

## Wrong guesses

| Guess | What happened | Fix |
|---|---|---|
| A greedy join order is cheap at any size | 900 scalar subqueries took 17 s to plan | 64 candidates a step; 256 inputs at most |
| A column's range bounds its distinct values well | Order keys are sparse, so TPC-H 18 applied its semi join last, to 6M rows | The first column of a composite key repeats at least 4 times |
| Two join keys are independent | TPC-H 20 was estimated at 5 rows | A whole primary key or group key matches one row |
| Owners can compile and decode a mutation as they need it | An `UPDATE` with a subquery of 100,000 keys took 75 s (0.1.0: 1.6 s), and a batch of 20,000 updates 1.6 s (0.4 s) | The condition is compiled once, and a shard decodes only the changes for its keys: 0.9 s and 0.7 s |
| Planning a lookup costs too little to matter | It was a tenth of a node's CPU at 780 queries a second | `QueryTemplate` binds only `WHERE` again: 0.9 to 1.2 µs instead of 5.9 to 9.9, in three alternating runs |
| `INTERVAL '1.5' DAY` is 36 hours | Both reference databases give one day | Truncate |
| DuckDB can judge all generated queries | It refused 202 of 1,200 and differed from PostgreSQL in 2, where we agreed with PostgreSQL | The committed generator omits those forms |

## Checks

All ran on a local cluster of two storage nodes, on a busy 32-core virtual machine.

| Check | Result |
|---|---|
| SQLite's sqllogictest select1 to select5, with a key column added where a table has none and without `CREATE INDEX` | 8,884 of 8,884 queries; the slowest took 0.8 s |
| `NestedQueryGenerator` against PostgreSQL 18.6: 6,000 queries with the forms that DuckDB lacks, and 3,200 without | No wrong answer. One query exceeded the limit on a statement's expanded size |
| 5,826 generated scalar expressions on which PostgreSQL and DuckDB agree | 14 differ: quotients below about 10^-7 lose digits to the fixed scale, and `DATE + INTERVAL` stays a `DATE`. 30 are refused, mostly `extract` of years or months from an interval |
| Parsing and planning, compiled code, three runs | A key lookup: 13 to 14 µs. The 22 TPC-H queries: 26 to 292 µs |

## A second comparison

295 hand-picked statements and 7,000 generated expressions, this time comparing `DATE` and `TIMESTAMP` strictly, found:

| Wrong | Cause |
|---|---|
| `DATE + INTERVAL` and `date_trunc` of a `DATE` returned a `DATE` | Both references return a timestamp. The result is now a cast above the date operation, which grouping and comparisons remove again |
| `SELECT 'a' AS z ... GROUP BY ROLLUP (z)` had no NULL | Constants were never replaced by their group column |
| `extract(HOUR FROM INTERVAL '36 hours')` gave 12 | Only a difference of timestamps carries hours into days |
| `floor(7) / 2` gave 3; `CAST(x AS TIMESTAMP(0))` kept its fraction; `ORDER BY +1` was a position | Types and syntax that were dropped too early |

Of 6,812 expressions on which the references agreed, 140 differed and 62 were refused; afterwards 2 and none of 2,939. What remains
are quotients below about 10^-9, which are exact to their 18 places but have few significant digits. Most divide a
`DECIMAL(38, 18)`, which has no digit to spare, so only `DOUBLE` would fix them, at the price of every exact quotient. A large constant divisor
and a cast to a larger scale now add digits.

`TIMESTAMP '... +02'` still converts to UTC, where both references drop the offset: the type stands for `TIMESTAMPTZ` too.

Generated joins, subqueries, windows and parameterized queries on tables of up to 200,000 rows, between ingests, mutations and
merges on three nodes, and queries on the extreme values of every type, found no difference. An outer join without an equality
between its sides is a nested loop even if its condition reads one side only, and took up to 45 s.

## Not done

There are no distinct counts for text columns, so an equality on one is assumed to keep 5% of the rows. Aggregates are not
pushed below joins. `ROLLUP` with `avg` or `DISTINCT` reads its input once per grouping set.
