# The rerun of an edited file restored a key's earlier row

**Found by:** an independent model tester of the clients and connectors.

**How it showed:** A file of two batches had one key in both. After an edit in the first batch and a rerun with the same `--producer-id`, the key had its first row instead of its last.

**Cause:** A node recognizes each batch as a repeat by itself. It stored the edited batch and skipped the later one.

**Fix:** A load of several batches sends a producer id that includes a hash of all its rows (`ProducerIds`). Release 0.2.0 sent the flag's value itself. If the table knows that value, the first content keeps it, so that it is recognized as a repeat. A `DELETE ... WHERE FALSE` records that content's hash as the batch number of a marker id, and any other content gets its own id.

**Still open:** The bug remains if 0.2.0 ran the first load, because that recorded no hash and an ingest's response does not say whether it was a repeat. It also remains for a value that other writes to the table share, between the expiry of the marker (at least 24 hours) and that of the batches' ids. Omitting superseded rows instead would need memory for every key, and would change the batches that 0.2.0 sent.

**Cost:** An edited file, also one that was only appended to, is loaded wholly. With `--producer-id`, the staged rows are read once more, and up to four requests precede the first batch. `GetLastBatchNumber` of the flag's value does not report these batches.

**Test:** `UserCommandsTest.loadsEditedFileWhollyAndSkipsUnchangedOne` and `recognizesRepeatOfLoadByPreviousRelease`. `loadsEditedFileWhollyAfterLoadByPreviousRelease` is marked `@ExpectedFailure`.
