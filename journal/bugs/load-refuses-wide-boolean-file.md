# `load` could not load a file with many BOOLEAN columns

**Found by:** an independent model tester of the clients area.

**How it showed:** 90,000 rows of 101 columns failed with "the limit is 8388608 values".

**Cause:** A batch was bounded by its rows and its Arrow bytes, while a node counts 8 bytes for each value.

**Fix:** A batch also ends at 1,048,576 values, and at 8 MiB instead of 16.

**Cost:** More round trips for wide files; not measured. A load that 0.2.0 began is sent again in full, which is safe.

**Test:** `FileStagerTest.boundsValueCountOfEachBatch`. It fails without the fix.
