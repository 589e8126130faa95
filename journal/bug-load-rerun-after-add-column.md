# The rerun of a load applied twice after `ADD COLUMN`

**Found by:** an independent model tester.

**How it showed:** After a load of 150,000 rows, a `DELETE` and `ADD COLUMN`, a rerun with the same `--producer-id` restored the deleted rows.

**Cause:** The content hash and the boundaries of chunks and batches covered all columns of the table.

**Fix:** They cover the file's columns. A chunk has at most 512 rows, which bounds its memory for any table. A message omits the absent columns; with them it could exceed the direct memory of a 512 MiB node.

**Still open:** A node counts absent columns toward its 64 MiB for a request, so a batch also ends at 1,310,720 values of the table's columns. That limit comes first only if the table has over 13 columns and the file lacks more than about a sixth of them. An absent DECIMAL column counts twice; a first attempt without that exceeded the message limit (`FileStagerTest.boundsMessageSizeWithAbsentDecimalColumns`). The bug remains for such a file. A row limit that fits every table would be about 1,300, which needs 75 times the round trips.

**Cost:** Absent columns can add about 10 MiB to a batch's 8 MiB. The effect of smaller chunks on speed was not measured.

**Test:** `LoadRerunTest.recognizesRepeatOfLoadAfterAddColumn` and `recognizesRepeatOfLoadAfterDropOfAbsentColumn`. `recognizesRepeatOfNarrowFileAfterAddColumnToWideTable` is marked `@ExpectedFailure`.
