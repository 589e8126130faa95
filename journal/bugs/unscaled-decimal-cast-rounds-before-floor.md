# CAST(x AS DECIMAL) rounded silently inside floor, ceil and comparisons

**Found by:** an independent model tester (`v4_sql/unscaled_decimal_cast_rounds_before_floor`).

**How it showed:** `floor(CAST(s AS DECIMAL))` of 20 nines after the point gave 1, and `ceil` of 1e-20 gave 0. `ceil(a / b)` of a tiny quotient did the same.

**Cause:** `RoundingChecks` replaced the check by rounding half up, which can move a value onto the boundary that the enclosing function tests.

**Fix:** A value that would fail the check is rounded to a last digit that is neither 0 nor 5, so it stays on its side of every boundary with fewer digits. For text, the check stays wherever that argument does not hold, as in a product with 3.

**Cost:** `round(CAST(s AS DECIMAL) * 3, 2)` now fails for text with more than 18 digits after the point.

**Test:** `ExactValuesTest`, and `PostgresComparisonTest.castOfTextIsExactOrRefused`.
