# `load` cannot load a large file after many `DROP COLUMN` statements

**Found by:** an independent model tester.

**How it showed:** A file of 110,000 rows was refused after 85 dropped columns, and exceeded the request memory of a 1 GiB node after 70. The threshold was not measured.

**Cause:** A node counts dropped columns toward the limits of a request. `load` sizes its batches by the visible columns.

**Still open:** No fix was attempted. The client cannot see dropped columns, and smaller batches for every table would change the boundaries on which a rerun with the same `--producer-id` depends. Split the file.

**Test:** `LoadRerunTest.loadsLargeFileAfterManyDroppedColumns` is marked `@ExpectedFailure`.
