# The variance of a decimal product lost digits

**Found by:** reading the [fix for other decimals](variance-of-large-decimals-is-wrong.md).

**How it showed:** `var_samp(amount * 1e0)` of three neighbors above 2^53 was not 1. It needs a number with an exponent in the statement.

**Cause:** Such a product was converted to a `DOUBLE` first, because its `DECIMAL` type refuses a very small or large value.

**Fix:** The variance gets the exact product as text. The origin of a group is the sum of two doubles, so differences keep about 32 digits of the values, at any magnitude.

**Cost:** Each row is formatted and parsed; not timed. The product was already computed row by row.

**Test:** Rows of `ExactValuesTest`.
