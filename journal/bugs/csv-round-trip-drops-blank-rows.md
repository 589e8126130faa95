# `load` dropped CSV rows of empty or blank text

**Found by:** an independent model tester of the clients area.

**How it showed:** Of three rows that `sql --format csv` wrote, `load` stored one, with exit 0.

**Cause:** Every record whose fields were blank counted as an empty line.

**Fix:** A blank record is a row if it gives every NOT NULL column a value, which takes a VARCHAR key that is quoted or white space. The empty rows of spreadsheets are still skipped. The writer quotes text that starts with white space.

**Cost:** In a file that quotes every field, an empty row is the row with the key `''`.

**Test:** `FileStagerTest.keepsRowsOfBlankText`, and `ExportRoundTripTest`, which exports seeded random tables of every type as CSV and JSON and loads them back. They fail without the fix.
