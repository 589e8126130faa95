# `load` could not load a large file after many `DROP COLUMN` statements

**Found by:** an independent model tester.

**How it showed:** A file of 110,000 rows was refused after 85 dropped columns, and exceeded the request memory of a 1 GiB node after 70. The threshold was not measured.

**Cause:** A node counts dropped columns toward the limits of a request. `load` sized its batches by the visible columns.

**Fix:** A table's Arrow schema states the number of dropped columns in its metadata, and `load` counts them as absent ones. Smaller batches are safe now that [a rerun uses the first run's size](bug-load-rerun-after-add-column.md).

**Test:** `LoadRerunTest.loadsLargeFileAfterManyDroppedColumns`.
