# `load` ran out of memory on a Parquet column of long text

**Found by:** an independent model tester of the clients area.

**How it showed:** 120,000 documents of 20 KB failed with "Requested array size exceeds VM limit", although the table did not have that column.

**Cause:** Hardwood's row reader decodes every column, in batches of up to 524,288 rows with one array for a column's text.

**Fix:** `ForeignColumnReader` uses Hardwood's column reader, with 128 rows to a batch of text, and is opened only for the columns that are read.

**Rejected:** A row reader for each row group, because pyarrow's default row group alone has a million rows. The first version also opened every column singly. Hardwood resolves that by name, so `a.b` was not found and `id` could be a struct's field. Such columns now come from its reader of all columns.

**Cost:** It calls Hardwood's `LogicalTypeConverter`, which is public but in an internal package. Reading alone took 5.2 s instead of 3.0 s for 3,000,000 rows with three text columns (one run each, on a busy machine).

**Test:** `FileStagerTest.readsParquetColumnWithMoreTextThanOneArrayHolds` reads 2.4 GB of text from one row group. It fails without the fix.
