# `load` took a data row for the header

**Found by:** an independent model tester.

**How it showed:** With the header `name,label` for a table `(name, title)`, the row `name,Title` on line 4 became the header. One of four rows was stored, with a note.

**Cause:** The header was the one of the first 21 rows that matched the most columns, whatever stood above it.

**Failed attempt:** The file was refused only if an earlier row looked like a header by its width, its names and the blank rows after it. A data row that directly followed the header or a blank row still replaced it. A file that was sorted together with its header lost the rows above it.

**Fix:** `TitleRows` lets a row be skipped only if it can be neither the header nor data: it does not name all required columns, and it lacks a field or a valid required value. Any other file is refused, and `--header-line` settles it.

**Cost:** A spreadsheet pads a title with delimiters, so `Report,,` above a table whose key is its first, VARCHAR column now needs the flag. An exception for rows of one value would lose a row that has only its key.

**Test:** `FileStagerTest.skipsPossibleHeaderOrDataRowOnlyWithHeaderLine` and `skipsOnlyTitleRowsThatCannotBeData`.
