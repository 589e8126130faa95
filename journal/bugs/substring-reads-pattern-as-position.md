# `substring` read a pattern as a position

**Found by:** an independent model tester, as a lead.

**How it showed:** `substring('a7cdefgh' FROM '7')` returned `gh`. PostgreSQL returns `7`.

**Cause:** Text beside an integer argument is read as a number. PostgreSQL also has a `substring` whose arguments are all text, and prefers it. It takes a regular expression.

**Fix:** `substring` with only text arguments is refused, as any pattern other than an integer already was. `substr`, and a `substring` with one numeric argument, read text as a number, as PostgreSQL does.

**Rejected:** Matching a pattern of digits as PostgreSQL does. DuckDB reads a position, so programs that rely on that would silently get other rows.

**Cost:** A client that binds the position as text must write `substr` or a cast, as it must for PostgreSQL.

**Test:** `SelectTest.substringDoesNotReadPatternAsPosition`, which fails without the fix.
