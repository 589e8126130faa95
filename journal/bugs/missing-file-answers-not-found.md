# A missing data file was reported as a missing table

**Found by:** an independent model tester of the merge path.

**How it showed:** An ingest into a table with a version column met a missing base file. It stored 47 of its 100 rows and answered the final error `NOT_FOUND`, as did lookups.

**Cause:** The block cache passed the store's `NOT_FOUND` on, and the layers above take that code for a dropped table.

**Fix:** Both ways of reading a data file turn a missing or truncated object into `CORRUPT_DATA`. A write that has changed rows then ends with `UNAVAILABLE`.

**Cost:** A node that has lost its lease without noticing it yet may report a file as `CORRUPT_DATA` that the next owner has rightly deleted.

**Test:** `BlockCacheTest.reportsMissingObjectAsCorrupt`, which fails without the fix.
