# A row comparison with an exponent literal matched neighboring keys

**Found by:** an independent model tester (`v4_sql/row_comparison_rounds_exponent_literal`).

**How it showed:** `DELETE ... WHERE (account, line) IN ((1E+18, 1))` also removed the accounts 10^18 - 1 and 10^18 + 1.

**Cause:** The literal was exact only as a direct operand of a comparison. Inside a row it was a `DOUBLE`, to which the column was rounded.

**Fix:** It is [always exact](exponent-literal-rounds-stored-decimals.md).

**Cost:** None beyond that record's.

**Test:** `DecimalDigitsTest.exponentLiteralKeepsDigits` and `PostgresComparisonTest.exactExpressionHasSameValueInEverySpelling`.
