# `load` dropped a CSV row whose last field held a carriage return

**Found by:** `ExportRoundTripTest`, on its first seed.

**How it showed:** Eight rows were missing after a round trip, with exit 0. Each had a lone CR in its quoted last field.

**Cause:** FastCSV 4.2.0 keeps its flag for a preceding CR after the closing quote. It then takes the record's LF for the second half of a CRLF, and discards the field.

**Fix:** FastCSV 4.4.1, which reads these rows.

**Cost:** None known.

**Test:** `FileStagerTest.keepsRowWhoseLastFieldHasCarriageReturn`. `ExportRoundTripTest` failed with 4.2.0 and passes 60 seeds with 4.4.1.
