# Calcite plans; our own operators run

This describes 0.1.0. [sql-planner.md](sql-planner.md) says why Calcite was replaced.

## Problem

Joins, sorts and subqueries need a memory limit, a timeout, and the same answers as the shards give for NaN, string order
and microseconds. No statement may reach Java code.

## Options

- **Calcite's Enumerable runtime.** Not built. It compiles Java for each statement, has no memory accounting, orders
  strings by UTF-16 and holds timestamps in milliseconds. Each is a wrong answer or a missing limit to patch.
- **Calcite for parsing, validation and algebra only.** Chosen. Simplification and decorrelation are off, an interpreter
  with a fixed list of functions runs the plan, and predicates and column sets move down while it is compiled.

How much of a predicate the shards can take depends on parameter values (`int_column = 1.5`, NULL), so the split happens
at each execution. Row comparisons, `IN` and `BETWEEN` are rewritten to plain comparisons first, and one analysis, a union
of boxes over the key columns, handles every spelling of a key range.

## What testing found

Generated statements against DuckDB 1.5.5: 20,000 queries on an in-memory warehouse and 2,400 on a real cluster with
compactions, all equal after the fixes below. DuckDB runs without its optimizer, which fails on two row comparisons
joined by `AND`. The generator avoids integer division, which differs by design, and `DATE` against `ANY` of `TIMESTAMP`.

| Finding | Fix |
|---|---|
| Decimal results were capped at 19 digits | Calcite still calls its deprecated `getMaxNumericPrecision` |
| `round(9999999.99, 1)` overflowed its own type | Our own return type |
| A `UNION` with a repeated column name failed | Repeats are renamed |
| `0.25 UNION ALL sum(bigint)` returned 0. The generator missed it; a written case found it | The common type keeps the fraction |
| A sum of 500,000 terms ran for over 30 s in the parser, which is quadratic | A token limit before parsing |
| Nested `nullif`, `CASE x` and `WITH` grow exponentially | Limits on the expanded size |
| `date`, `time` and `timestamp` are reserved even in the Babel grammar | Quoted before parsing where they are names |

Calcite does not declare the correlation variable for a subquery in `ON` or in a grouped select list. Guessing its owner
could give wrong answers, so those are refused.

## Literal INSERTs

Of the large writes, an INSERT of 10,000 literal rows was the slowest: 18,000-28,000 rows/s, against 110,000-163,000 for a
prepared batch. `LiteralRowParser` now reads plain rows without Calcite's expression grammar. Planning CPU in three runs
of each version, side by side on a busy machine:

| | First statement, ms | Tenth, ms |
|---|---|---|
| Calcite's parser | 511, 460, 505 | 151, 145, 215 |
| `LiteralRowParser` | 302, 317, 350 | 53, 75, 85 |

Planning a key lookup with new text takes about 150 µs once compiled and 2.3 ms on average for the first 2,000. Warm-up takes
0.7-2 s.

## Not done

Operators work on boxed rows, about ten times slower than a pushed-down scan. A descending key order is a full scan with a
top-N buffer. Joins are not reordered, and keys from one side are not pushed into the other.
