# A small decimal quotient lost its digits

**Found by:** an earlier comparison of 5,866 generated expressions with PostgreSQL and DuckDB.

**How it showed:** Quotients below about 10^-9 kept few significant digits at their fixed scale, and so did what was computed from them.

**Cause:** A DECIMAL has one scale for all rows, and a `DECIMAL(38, 18)` has no digit to spare.

**Fix:** `CHECKED_DIVIDE` fails if a quotient is inexact and has fewer than 9 significant digits; the error names the remedies.
`RoundingChecks` removes the check below a cast, a rounding function or a comparison with a constant that needs no more digits. Returning
DOUBLE instead would change exact quotients and stored values.

**Cost:** A statement that returned or summed such a quotient now fails.

**Test:** `SelectTest.smallQuotientKeepsItsDigitsOrFails`, which fails without the fix.
