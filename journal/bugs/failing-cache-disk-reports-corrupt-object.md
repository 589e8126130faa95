# A failing cache disk gives CORRUPT_DATA for an intact object (open)

**Found by:** an independent model tester.

**How it showed:** While the cache's block file was zeroed every 10 ms, a scan failed with "The base file is damaged".

**Cause:** `BaseFile.readWithRetry` takes a second failure for damage of the object, but the second attempt also reads blocks from the disk.

**Attempts:** None yet. The second attempt must read only downloaded bytes.

**Test:** `@ExpectedFailure`: `LostCacheWriteTest.readsIntactObjectWhileDiskLosesEveryWrite`.
