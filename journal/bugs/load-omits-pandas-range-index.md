# `load` omitted a named pandas index of evenly spaced integers

**Found by:** an independent model tester.

**How it showed:** After `set_index("id").to_parquet()` with the ids 1, 2, 3, a key column was missing and a nullable one became NULL.

**Cause:** pandas stores a `RangeIndex` only in the footer's metadata.

**Failed attempt:** `load` read the range as a column, with a note. Another model tester showed that pyarrow keeps the range when it sorts a file, so the rows got wrong keys. The file does not show this.

**Fix:** A file is refused if a range has its row count and names a table column that it does not store. `--range-index use` or `ignore` settles it. Any other range is skipped.

**Test:** `ParquetSourceTest.refusesRangeIndexWithoutPolicy` and `readsRangeIndexOnlyForAbsentTableColumn`.
