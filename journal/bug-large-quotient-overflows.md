# A quotient above 10^20 overflowed, also under a cast (partly fixed)

**Found by:** an earlier comparison with PostgreSQL and DuckDB.

**How it showed:** `sum(x) / 7` of 9 x 10^21 failed with "Type DECIMAL(38, 18) cannot hold the value", and so did its cast to `DECIMAL(38,
2)`.

**Cause:** A quotient's type is fixed before any row is read. For a sum it has 20 integer digits and spends the rest on the fraction.

**Fix:** A cast or an assignment to a `DECIMAL` with more integer digits divides in that type. Without one the quotient still fails, with an
error that names both remedies. More integer digits for all quotients would take digits from [small ones](bug-small-decimal-quotient.md),
which are more common.

**Cost:** None.

**Test:** `SelectTest.castOfLargeQuotientKeepsItsIntegerDigits`, which fails without the fix. `dividesSumOfMoreThan20IntegerDigits` is an
`@ExpectedFailure`.
