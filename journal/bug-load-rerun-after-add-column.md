# The rerun of a load applied twice after `ADD COLUMN`

**Found by:** an independent model tester.

**How it showed:** After a load of 150,000 rows, a `DELETE` and `ADD COLUMN`, a rerun with the same `--producer-id` restored the deleted rows.

**Cause:** The content hash and the boundaries of chunks and batches covered all columns of the table.

**Fix:** They cover the file's columns. A chunk has at most 512 rows, which bounds its memory for any table.

**Still open:** A node counts absent columns toward its 64 MiB for a request, so a batch also ends at 4,194,304 values of the table's columns. That limit comes first only if the table has over 40 columns and the file at most about a quarter of them. The bug remains for such a file. A row limit that fits every table would be about 4,000, which needs 25 times the round trips.

**Cost:** Such a file's batch takes about 32 MiB on a node instead of 8. The effect of smaller chunks on speed was not measured.

**Test:** `LoadRerunTest.recognizesRepeatOfLoadAfterAddColumn` and `recognizesRepeatOfLoadAfterDropOfAbsentColumn`. `recognizesRepeatOfNarrowFileAfterAddColumnToWideTable` is marked `@ExpectedFailure`.
