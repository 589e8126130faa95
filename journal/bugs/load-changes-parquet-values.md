# `load` merged Parquet keys with invalid UTF-8 and skipped a damaged row group

**Found by:** an independent model tester of the field area.

**How it showed:** Three Latin-1 names became one row. A file of 3,000 rows with an empty column chunk loaded 2,000. An INTERVAL was stored as a Java object's description.

**Cause:** Hardwood decodes text with replacement, and ends a column where its chunks end. `ValueConverter` stored the `toString()` of any object.

**Fix:** Text is decoded strictly. The footer's counts must agree, and each column that is read must have exactly the file's rows. Only types with a text form go into a VARCHAR. A floating-point NaN is NULL outside DOUBLE, as documented.

**Cost:** A nested column that matches a table column is refused even if it is all NULL.

**Test:** `FileStagerTest.readsParquetValuesExactlyOrRefusesFile`. It fails without the fix.
