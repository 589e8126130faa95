# load stored Parquet's infinite timestamp as year 294247

**Found by:** a model tester, as a lead.

**How it showed:** A file with DuckDB's `TIMESTAMP 'infinity'` loaded without an error.

**Cause:** The largest value of the physical type was converted like any other.

**Fix:** The reader refuses that value and its negation, for dates too.

**Cost:** Such a file needs a finite value or NULL.

**Test:** `FileStagerTest.readsParquetValuesExactlyOrRefusesFile`.
