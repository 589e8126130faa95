# A quotient above 10^20 overflowed, also under a cast (partly fixed)

**Found by:** an earlier comparison with PostgreSQL and DuckDB.

**How it showed:** `sum(x) / 7` of 9 x 10^21 failed with "Type DECIMAL(38, 18) cannot hold the value", and so did its cast to `DECIMAL(38,
2)`.

**Cause:** A quotient's type is fixed before any row is read. For a sum it has 20 integer digits and spends the rest on the fraction.

**Fix:** A cast, an assignment or `round` divides in its own type, which leaves up to 38 integer digits.

**Still open:** With a divisor such as `count(*)`, the quotients of a `DECIMAL(38, 2)` range from 1e-21 to 1e36, which no 38-digit type holds. Any other quotient of 1e20 fails, with an error that names the remedies.

Neither reference has a fixed scale for a quotient. For the `DECIMAL(38, 2)` values 9e21 and 0.01:

| | `sum(x) / 7` | `min(x) / 7` | Type |
|---|---|---|---|
| PostgreSQL 18.6 | 1285714285714285714285.72 | 0.00142857142857142857 | `numeric`, with a scale for each value |
| DuckDB 1.5.1 | 1.2857142857142858e21 | 0.0014285714285714286 | `DOUBLE` |

No choice of type fixes it. The schema is announced before a row is read, so `SELECT sum(x) / 7` has one scale s for every content of the table. For the sum 0.01 it returns 18 digits after the point today, so s < 18 changes that answer.
For the sum 9e21 it needs 22 integer digits, so s > 16 exceeds the 38 digits of `decimal128`. A fix must therefore change answers, or widen the result beyond 38 digits.

PostgreSQL's two results need 42 digits in one Arrow column. These options were rejected:

| Option | Why not |
|---|---|
| For a dividend that is declared with more than 20 integer digits, keep only the scale that its smallest quotient needs for 9 significant digits (built in 0202f653) | It replaced a rare error by changed answers for ordinary values in existing columns. For 1 in a `DECIMAL(38, 0)`, `round(a / 3, 15)` gave 0.333333333 and `a / 7 * 1000000000000` was 143 too high. `a / 3 = b / 3` was false for equal values of `DECIMAL(38, 2)` and `DECIMAL(18, 2)` |
| 26 integer digits for every divisor | Refuses inexact ratios below 1e-4, such as a fraud rate, which are [more common](small-decimal-quotient.md) |
| A `DOUBLE` result | Changes result types, and silently drops digits after the 17th |
| Plan again after an overflow, or choose the scale from statistics | Flight announces the schema before the query runs |
| 76-digit decimals | A third physical type in every kernel, and `decimal256` results for ordinary queries |

**Cost:** None.

**Test:** `DecimalDigitsTest.onlyRoundedQuotientHasMoreIntegerDigits`, `quotientDoesNotDependOnDeclaredPrecision` and `SelectTest.castOfLargeQuotientKeepsItsIntegerDigits`. `DecimalDigitsTest.dividesSumOfMoreThan20IntegerDigits` is an `@ExpectedFailure`.
