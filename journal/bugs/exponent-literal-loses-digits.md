# A literal with an exponent lost digits in an exact column

**Found by:** an independent model tester, with psycopg2, which writes a normalized `Decimal` with an exponent.

**How it showed:** `1.23456789012345678E+18` was stored as 1234567890123456768, and `SET x = x * 1E+2` kept 16 of 23 digits.

**Cause:** Such a literal was always a `DOUBLE`. In PostgreSQL it is `numeric`.

**Fix:** It is a `DECIMAL` if a `DOUBLE` would lose its digits, if it is cast to or compared with an exact type, or in the arithmetic that `VALUES` or
`SET` assigns to an exact column. Making it one everywhere would change the type of `a * 1e0 / b`, and make that fail for a zero divisor.

**Later:** That left `x * 1E+2` in a select list a `DOUBLE`, and [lost data](exponent-literal-rounds-stored-decimals.md). Such a literal is now always exact.

**Test:** `DecimalDigitsTest.exponentLiteralKeepsDigits`.
