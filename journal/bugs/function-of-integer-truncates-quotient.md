# A quotient of nullif, round, trunc or sign was truncated

**Found by:** an independent model tester, as a lead.

**How it showed:** `nullif(3, 1.0) / 2` gave 1, `7 / nullif(2, 0.0)` and `round(7) / 2` gave 3, and `sign(7) / 2` gave 0. PostgreSQL 15 gives
1.5, 3.5 and 0.5.

**Cause:** These functions kept the type of an integer argument. PostgreSQL promotes the first argument of `nullif` as its comparison does, and
has no integer form of the others.

**Fix:** `round`, `trunc` and `sign` of an integer are a `DECIMAL`, as `floor` and `ceil` were. `nullif` has the wider kind of its arguments.
It keeps the first one's scale, because a common `DECIMAL` type could overflow. `extract` differs from PostgreSQL in the same way, and stays a
`BIGINT`, which the manual now says: another type would change the columns of every query that returns `year(x)`.

**Cost:** The result types of such calls change.

**Test:** `SelectTest.functionOfIntegerIsPromotedAsInPostgresql`, which fails without the fix.
