# An equality join of two decimal types compared all pairs of rows

**Found by:** an independent model tester (`v4_sql/decimal_equality_join_is_quadratic`).

**How it showed:** A join of `NUMERIC` with `NUMERIC(38, 0)` on 200,000 rows exceeded the timeout of 60 s.

**Cause:** No type holds both sides, so the equality was `COMPARE(a, b) = 0`, which is no join key.

**Fix:** Both sides become their text without zeros at the end, which is equal exactly if the numbers are. A NULL for values that do not fit would be wrong for `NOT IN` and `IS DISTINCT FROM`. The join takes 0.3 to 0.4 s.

**Cost:** Such an equality outside a join builds two strings for each row ([speed](../exact-numbers.md#cost)).

**Test:** `ExactValuesTest.equalityOfTwoDecimalTypesIsJoinKey`.
