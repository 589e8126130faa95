# A product with exponent literals became 0

**Found by:** an independent model tester, as a regression of [exact numbers](../exact-numbers.md) before its release.

**How it showed:** `SET x = amount * 1e-12 * 1e-9` stored 0 in a `DOUBLE` column, where 0.4.0 stored 1.5e-21.

**Cause:** The literal had become a `DECIMAL`, and a product of decimals keeps only 20 digits after the point, without a check.

**Fix:** A constant's leading zeros now leave room for more digits. A constant factor that no `DECIMAL` holds makes the product a `DOUBLE`. A product that is still rounded has the check of a quotient, and a cast to `DOUBLE` converts the exact product instead. The check applies only in a statement with an exponent literal: checking every product would fail `sum(p * q)` for one tiny row, which the manual allows to round.

**Cost:** Such a statement can fail for a tiny `DECIMAL` result that 0.4.0 returned as a `DOUBLE`. Such a cast is computed row by row. Neither it nor the check was timed.

**Test:** `PostgresComparisonTest.productWithExponentKeepsSignificantDigits`, `ExactValuesTest`.
