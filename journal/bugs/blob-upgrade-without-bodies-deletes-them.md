# An upgrade without `bodies/` made the next start delete every body

**Found by:** an independent model tester.

**How it showed:** 0.3.0 first started on a directory of 0.1.0 or 0.2.0 whose `bodies/` was not mounted, and exited with the advice to mount it. The next start deleted all body files.

**Cause:** The upgrade took the first file number with MACs from the files that it saw, so it stored 0. The old files then failed their MACs, and the scan deleted every file without a valid record.

**Fix:** An upgraded directory numbers its new files from 10^15, whichever files are present. The scan deletes a file without a valid record only if its first page is zero, so a wrong header key destroys nothing.

**Cost:** A file whose headers are all damaged keeps its space until an operator deletes it. Each start logs it.

**Tests:** `StoredDirectoryTest.readsBodiesThatWereNotMountedDuringUpgrade`, `BodyStoreTest.keepsFilesWhenOpenedWithWrongHeaderKey`.
