# COPY rounded 1.5 into an integer column

**Found by:** a model tester, as a lead.

**How it showed:** The text 1.5 was stored as 2, also as a key. PostgreSQL refuses it.

**Cause:** The field was converted as by `CAST`.

**Fix:** A nonzero fraction is refused. `1.0`, which pandas writes, is still accepted.

**Cost:** None for plain integers, which take another path.

**Test:** `PostgresProtocolTest.refusesCopyDataThatItWouldChange`.
