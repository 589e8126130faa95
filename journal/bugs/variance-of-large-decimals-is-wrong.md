# The variance of large DECIMALs was wrong

**Found by:** reading the [fix for BIGINT](variance-of-large-integers-is-wrong.md).

**How it showed:** `var_pop` of three neighbors above 2^53 was 4.22 instead of 0.67, and 0 above 2^63.

**Cause:** Each value was rounded to a `DOUBLE` first.

**Fix:** The origin of a group has 128 bits and holds the first unscaled value. Only exact differences from it are converted, and the scale is applied to the result.

**Cost:** 8 more bytes for each group; not timed. A [checked product](variance-of-product-loses-digits.md) needed another fix.

**Test:** `ExactValuesTest`.
