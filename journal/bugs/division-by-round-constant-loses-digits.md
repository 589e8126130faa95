# Dividing a plain NUMERIC by 4 or 1000000 rounded silently or overflowed

**Found by:** an independent model tester (`v4_sql/division_by_round_constant_loses_digits`).

**How it showed:** 1.23e-16 / 1000000 gave 0, which an `UPDATE` stored. 5e18 / 4 overflowed, while 5e18 / 3 worked.

**Cause:** The binder replaced the division by a product with the reciprocal, even if that product was rounded. The rules for casts, `round` and assignments then found no quotient.

**Fix:** The binder always builds a quotient. It has the product's type only if that is exact and has the same range. `Simplifier` multiplies only if the type holds every digit.

**Cost:** A plain `NUMERIC` divided by 4 is now a real division with 18 digits after the point instead of 20 ([speed](../exact-numbers.md#cost)).

**Test:** `ExactValuesTest`, and `PostgresComparisonTest.quotientIsCorrectlyRounded`.
