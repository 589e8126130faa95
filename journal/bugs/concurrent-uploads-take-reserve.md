# Concurrent uploads took the blob service's reserve

**Found by:** an independent model tester of the blob service area.

**How it showed:** 16 uploads of 32 MiB overran `--min-free-bytes`. Leases could then not be renewed, so queries and `DROP TABLE` failed.

**Cause:** Each upload compared its size with the same free space, which did not count what the others had yet to write.

**Fix:** Admission is serialized, and an upload's unwritten bytes count as taken.

**Cost:** None measured.

**Test:** `BodyStoreTest.countsAdmittedUploadsAgainstFreeSpace`.
