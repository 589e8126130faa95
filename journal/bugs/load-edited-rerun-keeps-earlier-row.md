# The rerun of an edited file restored a key's earlier row

**Found by:** an independent model tester of the clients and connectors.

**How it showed:** A file of two batches had one key in both. After an edit in the first batch and a rerun with the same `--producer-id`, the key had its first row instead of its last.

**Cause:** A node recognizes each batch as a repeat by itself. It stored the edited batch and skipped the later one.

**Fix:** A load of several batches sends a producer id that includes a hash of all its rows (`BatchSender`).

**Failed attempt:** [A marker id](load-marker-applies-rerun-twice.md) was meant to recognize loads of 0.2.0 too.

**Cost:** An edited file, also one that was only appended to, is loaded wholly. With `--producer-id`, the staged rows are read once more. `GetLastBatchNumber` of the flag's value does not report these batches.

**Test:** `UserCommandsTest.loadsEditedFileWhollyAndSkipsUnchangedOne` and `loadsEditedFileWhollyAfterLoadByPreviousRelease`.
