# The variance of large BIGINTs was wrong

**Found by:** a model tester, as a lead.

**How it showed:** `var_pop` of three neighbors above 2^53 was 4.22 instead of 0.67.

**Cause:** Each value was rounded to a `DOUBLE` first.

**Fix:** The state keeps a group's first `BIGINT` as its origin, and converts only exact differences from it.

**Cost:** 8 more bytes for each group. A `DECIMAL` argument was [fixed later](variance-of-large-decimals-is-wrong.md).

**Test:** `ExactValuesTest`.
