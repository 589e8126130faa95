# A correlated subquery gave a row with -0.0 the result for 0.0

**Found by:** an independent model tester (`v4_followups/correlated_subquery_confuses_signed_zeros`).

**How it showed:** `(SELECT r.id / z.x ...)` was infinity for both zeros.

**Cause:** The domain of a subquery is the set of distinct outer values, and the two zeros are not distinct.

**Fix:** The domain holds the bits of a `DOUBLE`. Normalizing every result instead would add work to all arithmetic, and change `1 / x`.

**Cost:** One copy of a vector for each use of such a column; not measured.

**Test:** `ExactValuesTest.returnsExactValue`.
