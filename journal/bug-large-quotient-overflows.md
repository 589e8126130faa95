# A quotient above 10^20 overflowed, also under a cast (partly fixed)

**Found by:** an earlier comparison with PostgreSQL and DuckDB.

**How it showed:** `sum(x) / 7` of 9 x 10^21 failed with "Type DECIMAL(38, 18) cannot hold the value", and so did its cast to `DECIMAL(38,
2)`.

**Cause:** A quotient's type is fixed before any row is read. For a sum it has 20 integer digits and spends the rest on the fraction.

**Fix:** A cast, an assignment or `round` divides in its own type, which leaves up to 38 integer digits. Without one, a dividend that comes from a column or cast with more than 20 integer digits gives up the digits after the point that even its smallest quotient does not need for 9 significant ones. `DECIMAL(38, 2) / 7` thus has 27 integer digits, and no quotient that passed before fails. `ColumnAllocator` tells such a dividend from the sum of a narrow column, whose quotients are unchanged.

**Still open:** With a wide divisor, such as `count(*)`, the quotients of a `DECIMAL(38, 2)` range from 1e-21 to 1e36, which no 38-digit type holds. A quotient of 1e20 then fails, with an error that names the remedies. These options were considered and not built:

| Option | Why not |
|---|---|
| 26 integer digits for every divisor | Refuses inexact ratios below 1e-4, such as a fraud rate, which are [more common](bug-small-decimal-quotient.md) |
| A `DOUBLE` result | Changes result types, and silently drops digits after the 17th |
| Plan again after an overflow, or choose the scale from statistics | Flight announces the schema before the query runs |
| 76-digit decimals | A third physical type in every kernel, and `decimal256` results for ordinary queries |

**Cost:** Such a quotient has fewer digits after the point: 11 instead of 18 for `DECIMAL(38, 2) / 7`.

**Test:** `DecimalDigitsTest.quotientHasRoomForDeclaredIntegerDigits` and `SelectTest.castOfLargeQuotientKeepsItsIntegerDigits`. `DecimalDigitsTest.dividesLargeNumberByWideDivisor` is an `@ExpectedFailure`.
