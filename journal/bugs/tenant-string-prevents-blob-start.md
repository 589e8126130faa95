# A tenant's value kept every blob server from starting

**Found by:** an independent model tester of the blob service area.

**How it showed:** After a minute of ingesting one repeated 16-character string, all three servers exited at their next start with `/ by zero`.

**Cause:** Body files are reused without being erased. The scan at start searches the stale bytes for anything with the magic and a valid CRC32C, which a client can compute, and used its size unchecked.

**Fix:** Each data directory has a random key, and each header an HMAC-SHA256 under it (directory format 3). Files of format 2 are read without MACs, with their sizes checked, and are never written again.

**Other attempts and options:** Checking the size alone would leave forged records that hide real ones. Erasing reused files would double the writes, and not cover an upload that a kill interrupts.

**Cost:** One HMAC of 4 KiB for each replica written or scanned; not measured. The bodies cannot be read without `identity`, so a server refuses to start if that is missing or damaged. No downgrade. In a file of format 2, forged bytes after a damaged header can still hide later records of that file, which repair then fetches.

**Test:** `BodyStoreTest.takesNoBytesOfClientForRecord` and `opensFileOfFormatVersion2WithForgedSize`; `StoredDirectoryTest`.
