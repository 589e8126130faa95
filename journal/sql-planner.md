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

- **More rewrites before and after the validator.** The tree had about 900 lines of them already. Each fixes one spelling,
  and none can see what the validator decides. Not built.
- **Calcite's parser with our binder.** It keeps the precedence errors, the quadratic time on long expressions, the quoting
  of `date`, and our two extra parsers for DDL and literal rows. Not built.
- **Our own parser, binder and optimizer.** Chosen. The cost is about @LINES@ lines that we maintain, and no syntax for
  free.

## Decisions

- **Plan each execution.** Parameters and `now()` are constants, so `n * ?` has the type of its value, and the engine knows
  no parameters. Only syntax trees are cached. Owners receive an `UPDATE` as expressions and no longer parse SQL.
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
| `INTERVAL '1.5' DAY` is 36 hours | Both reference databases give one day | Truncate |
| DuckDB can judge all generated queries | It refused 202 of 1,200 and differed from PostgreSQL in 2, where we agreed with PostgreSQL | The committed generator omits those forms |

## Checks

@CHECKS@

## Not done

There are no distinct counts for text columns, so an equality on one is assumed to keep 5% of the rows. Aggregates are not
pushed below joins. `ROLLUP` with `avg` or `DISTINCT` reads its input once per grouping set.
