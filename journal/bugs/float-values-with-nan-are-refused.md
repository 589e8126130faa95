# VALUES of floats were refused for some values

**Found by:** an independent model tester, as a regression of [exact numbers](../exact-numbers.md) before its release.

**How it showed:** `VALUES (1e-50, 0.5), (0.25, 'NaN'::float)` failed for the limit of 38 digits, and passed with the columns swapped.

**Cause:** Once a `DOUBLE` stood for exact constants, the statement refused every mix of a `DOUBLE` with an exact number, also with 0.5.

**Fix:** The refusal now skips constants and types that a `DOUBLE` holds, and products and quotients, whose result is a `DOUBLE` that cannot be converted back. `5e-324` counts as a shortest form.

**Cost:** Such a statement still refuses an unrelated sum or comparison of a `DOUBLE` and a `BIGINT` column, and `least(b, 1e308)`.

**Test:** `ExactValuesTest`, and `write_special_values` in `compare_psycopg.py`.
