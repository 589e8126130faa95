# A key above 16 KiB made `load` store part of a file

**Found by:** an independent model tester of the clients area.

**How it showed:** 114,688 rows were loaded before the node refused the batch with the file's last line.

**Cause:** The check of the file knew only the limit of 1 MiB for a value.

**Fix:** `load` fetches the primary key and applies `JavaValues.checkSize`, as `BatchWriter` does, so the error names the line and nothing is loaded.

**Cost:** One more request.

**Test:** `FileStagerTest.checksSizeOfKeysAndValues`. It fails without the fix.
