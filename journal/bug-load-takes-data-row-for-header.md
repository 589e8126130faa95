# `load` took a data row for the header

**Found by:** an independent model tester.

**How it showed:** With the header `name,label` for a table `(name, title)`, the row `name,Title` on line 4 became the header. One of four rows was stored, with a note.

**Cause:** The header was the one of the first 21 rows that matched the most columns, whatever stood above it.

**Fix:** The file is refused as ambiguous if an earlier row names all required columns, has other rows between it and the header, and either consists of two or more column names only, or is as wide as a header that follows no blank row. Refusing every earlier match would refuse title blocks such as `Date,2026-11-25`.

**Cost:** A title block that meets the rule must be removed. A data row that matches more columns than the header still replaces it if it directly follows the header or a blank row. The note reports that.

**Test:** `FileStagerTest.refusesAmbiguousHeader` and `skipsTitleRowsThatContainColumnName`.
