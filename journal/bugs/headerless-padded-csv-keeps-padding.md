# load kept the padding of a CSV file without a header

**Found by:** an independent model tester of the client fixes.

**How it showed:** With `--no-header` and ", " as the delimiter, one empty field without its space made every row keep its spaces and quotes, with exit 0. A quoted delimiter was refused. No release had it.

**Cause:** The new detection of padding over 100 rows counted an empty field against it, and read quotes as if there were none.

**Fix:** Empty fields do not count, and a sample that looks padded but has wrong field counts is read again as padded. A second tester found that a sample with invalid quotes, as of compact JSON, needs the same.

**Cost:** None.

**Test:** `FileStagerTest.removesPaddingWithoutHeaderBesideEmptyFieldsAndQuotedDelimiters`.
