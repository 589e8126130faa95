# Pages of mostly NULL columns

## Problem

A table of 500 sparse columns was reported at 7.9 times the size of pyarrow's Parquet. Such a table has pages of under 1,000
rows. Each column's page had a bitmap of all rows, and its few integers were padded to a miniblock of 64.

## Changes

- Gaps between values are repeated runs in the definition levels, if at most one row in 32 has a value. A reader expands them
  to the bitmap that it used before. Other pages keep one bit-packed run, which is read in place.
- A page with very few integers is `PLAIN`, and one with up to 33 has a miniblock of 32.

We did not have the reported table. Ours has 60,000 rows and 500 columns of five types, with values at random rows. pyarrow
rewrote it with its defaults. The changes were measured only together.

| Rows with a value | Before, MB | After | pyarrow |
|---|---|---|---|
| 1% | 8.89 | 5.32 | 3.68 |
| 0.1% | 4.66 | 2.40 | 1.27 |

By estimate, most of the remaining gap is the header and index entries of each page. Longer pages would remove it, but a scan decodes 8 bytes for each
row and column, NULL or not, and the page size bounds that memory.

## For Iceberg readers

Columns now have field ids, and booleans are `PLAIN`, because Iceberg's vectorized reader refuses `RLE`. `_deleted` stays `RLE`: no
such reader selects it, and a constant page takes 7 bytes instead of 512. DuckDB, pyarrow and parquet-java read the files in
`ForeignReaderTest`; we did not run Iceberg on them.
