# The rerun of a load by 0.2.0 stored its rows again

**Found by:** a model developer, by reading, and confirmed with the command of 0.2.0.

**How it showed:** 0.2.0 loaded 150,000 rows. A rerun by 0.3.0 with the same `--producer-id` stored them again, in file order, and so overwrote a later `UPDATE`. A file of one batch is still a repeat, so the rerun of a job does not restore the corrections in a later, small file.

**Cause:** 0.3.0 sends several batches under [a derived id](load-edited-rerun-keeps-earlier-row.md), and 0.2.0 under the flag's value. The batch boundaries differ too.

**Attempt:** [A marker id](load-marker-applies-rerun-twice.md) let one file keep the flag's value, and was unsound. 0.2.0 recorded no hash of a whole file, and an ingest's response does not say whether it was a repeat.

**Fix:** `load` [looks up the batches](../load-identity.md) under the flag's value without storing them. If they cover the whole file, it stores nothing. 0.2.0 had other chunk boundaries, so the search can miss them. If a ledger has the batch number and the file needs several batches, the load is then refused, until the ledgers expire. A run of 0.2.0 that was interrupted cannot be told from one of a file that has grown since, so all rows may be loaded then.

**Test:** `UserCommandsTest.recognizesRepeatOfLoadByPreviousRelease` and `recognizesRepeatOfWideRowsFromPreviousRelease`.
