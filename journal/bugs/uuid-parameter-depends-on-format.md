# One uuid parameter was two keys in the text and the binary format

**Found by:** an independent model tester (`v4_followups/uuid_parameter_depends_on_format`), with psycopg 3.

**How it showed:** A key that was inserted with `%b` was not found with `%t`, and an upsert added a second row.

**Cause:** The text format passed the client's spelling on. Likewise, a `real` in the text format was read as a `double precision`.

**Fix:** `TextValues` parses both types, and gives the value of the binary format.

**Cost:** Keys that 0.4.0 stored in another spelling keep it, and a `uuid` parameter no longer finds them.

**Test:** `PostgresComparisonTest.psycopgGetsSameAnswers`.
