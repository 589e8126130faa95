# The rerun of a load by 0.2.0 stores wide rows again

**Found by:** a model developer, by reading, and confirmed with the command of 0.2.0.

**How it showed:** 0.2.0 loaded 150,000 rows of about 100 bytes. A rerun by 0.3.0 with the same `--producer-id` stored them again, in file order, and so overwrote a later `UPDATE`. With narrow rows it was a repeat.

**Cause:** 0.2.0 ended a batch at 16 MiB. 0.3.0 ends it at 8 MiB or 1,048,576 values, and also divides long text into smaller chunks. A batch with other boundaries is a new request.

**Attempt:** Staging with the earlier limits whenever the table knows the id was considered and not built. The id may also come from a statement or from a load by 0.3.0, whose repeats would then go unrecognized, and those limits can exceed a node's 64 MiB for a request.

**Test:** `UserCommandsTest.recognizesRepeatOfWideRowsFromPreviousRelease`, marked `@ExpectedFailure`.
