# A failing cache disk gave CORRUPT_DATA for an intact object

**Found by:** an independent model tester (`v4_reads/failing_cache_disk_reports_corrupt_object`).

**How it showed:** While the cache's block file was zeroed every 10 ms, a scan failed with "The base file is damaged".

**Cause:** `BaseFile.readWithRetry` took a second failure for damage of the object, but the second attempt also read blocks from the disk.

**Fix:** A third attempt downloads its bytes in ranges of 256 KiB, which never reach the disk. Only its failure is `CORRUPT_DATA`. Every reader of a base file uses that method.

**Rejected:** Bypassing the disk in the second attempt. One lost block would then cost two downloads, because the cache would not be repaired.

**Cost:** One volatile read for each read of a block, and one more download before a damaged object is reported.

**Test:** `LostCacheWriteTest.readsIntactObjectWhileDiskLosesEveryWrite`.
