# `load` could not load a large file after many `DROP COLUMN` statements

**Found by:** an independent model tester.

**How it showed:** A file of 110,000 rows was refused after 85 dropped columns, and exceeded the request memory of a 1 GiB node after 70. The threshold was not measured.

**Cause:** A node counts dropped columns toward the limits of a request. `load` sized its batches by the visible columns.

**Fix:** A table's Arrow schema states the number of dropped columns in its metadata, and `load` counts them as absent ones. Smaller batches are safe now that [a rerun uses the first run's size](load-rerun-after-add-column.md).

**Regression:** 0.3.0 recorded no size, so the rerun of its load sent the smaller batches and revived all 120,000 deleted rows. `load` now asks whether the table has a batch under the id that 0.3.0 would have used, and then sends the same requests. For one batch that id is `--producer-id` itself, which says nothing about the file. New loads therefore always use the derived id; otherwise one small file would bring back the oversized batch for every later one. An id that 0.3.0 has used keeps that release's size for one-batch files until it expires. Refusing such reruns needs the same evidence, and would stop jobs that reuse one id for each day's file.

**Tests:** `LoadRerunTest.loadsLargeFileAfterManyDroppedColumns`, `loadsLargeFileWithUsedProducerIdAfterManyDroppedColumns` and `recognizesRepeatOfPreviousReleaseWithDroppedColumns`.
