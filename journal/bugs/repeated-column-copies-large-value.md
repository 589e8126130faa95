# A query that repeated a column with large values ended every node

**Found by:** `bench extremes --small-heaps --duration-seconds 1800 --seed 9101` at b9e363cd, in its scenario `copied_columns`. The same code is in 0.4.0.

**How it showed:** An `UPDATE` that copied a value of 1 MB into hundreds of columns, and that must be refused, ended the nodes seven times within a minute. `--scenario narrow_batches,copied_columns` repeated it, and the heap dump had
134 copies of one page's values, of 4 MB each.

**Cause:** A window of few rows in a base file decodes only those rows, into a new array, at each read. The result columns that repeat a column share its page, but each reads it by itself, and
only the first copy was reserved. Rows in memory and whole pages share their bytes, so it needs merged rows.

**Wrong guess:** The batches of millions of rows that ran beside it.

**Fix:** Once 4 KiB of a page's strings have been copied, further reads share the whole page, which is reserved.

**Rejected:** Reserving each copy. That would refuse queries that need no copy at all.

**Cost:** A lookup that both filters and returns a column with over 4 KiB of text decodes that page.

**Runs:** With the fix, no process ended in those two scenarios and two more of `copied_columns`. That short run still failed, because it reserved 1.58 times the measured memory. The long run was not repeated.

**Test:** `RepeatedGatherTest.sharesLargeValueOfSparseWindow`.
