# `load` omitted a named pandas index of evenly spaced integers

**Found by:** an independent model tester.

**How it showed:** After `set_index("id").to_parquet()` with the ids 1, 2, 3, a key column was missing and a nullable one became NULL.

**Cause:** pandas stores a `RangeIndex` only in the footer's metadata.

**Fix:** `ParquetSource` reads the range as a column if its length is the row count and its name matches a table column that no stored column matches. Any other range is skipped as before.

**Cost:** A file is now refused if that table column cannot hold the integers.

**Test:** `ParquetSourceTest.readsRangeIndexOnlyForAbsentTableColumn`.

Another independent model tester showed that pyarrow keeps the range when it sorts a file or casts it to another file's schema. `load` then gives
the rows the same wrong numbers as pandas does. The file does not show this, so `load` prints a note whenever it uses a range.
