# COPY took a carriage return inside a value for a line end

**Found by:** a model tester, as a lead.

**How it showed:** In data with line feeds, a value with a bare carriage return became two rows. PostgreSQL refuses it.

**Cause:** Each of CR, LF and CRLF ended a line anywhere.

**Fix:** Data with both a line feed and a bare carriage return is refused. A mix of LF and CRLF is unambiguous, and still accepted.

**Cost:** One more test for each field; not measured.

**Test:** `PostgresProtocolTest.refusesCopyDataThatItWouldChange`.
