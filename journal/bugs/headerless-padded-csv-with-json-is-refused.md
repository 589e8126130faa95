# `load` refused a padded CSV file with compact JSON in a later row

**Found by:** an independent model tester of the client fixes.

**How it showed:** With `--no-header`, the rows `1, none, Oslo` and `2, "{""a"":1,""b"":2}", Bern` gave "Unexpected character after closing quote".
No release had it.

**Cause:** The trial without padding split the field at its comma. Its parse error discarded the padding that the earlier rows had shown, so the padded
layout was never tried.

**Fix:** A trial that ends with an error still reports that padding. JSON [in the first row](headerless-padded-csv-with-json-in-first-row.md)
needed another fix.

**Cost:** One more read of the first 100 rows of such a file.

**Test:** `FileStagerTest.removesPaddingWithoutHeaderBesideEmptyFieldsAndQuotedDelimiters`.
