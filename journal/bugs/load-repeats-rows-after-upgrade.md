# The rerun of a load by 0.2.0 stored its rows again

**Found by:** a model developer, by reading, and confirmed with the command of 0.2.0.

**How it showed:** 0.2.0 loaded 150,000 rows. A rerun by 0.3.0 with the same `--producer-id` stored them again, in file order, and so overwrote a later `UPDATE`. A file of one batch is still a repeat, so the rerun of a job does not restore the corrections in a later, small file.

**Cause:** 0.3.0 sends several batches under [a derived id](load-edited-rerun-keeps-earlier-row.md), and 0.2.0 under the flag's value. The batch boundaries differ too.

**Attempt:** [A marker id](load-marker-applies-rerun-twice.md) let one file keep the flag's value, and was unsound. 0.2.0 recorded no hash of a whole file, and an ingest's response does not say whether it was a repeat.

**Fix:** `load` [looks up the batches](../load-identity.md) under the flag's value without storing them. It tries the chunk boundaries of 0.2.0, which are the multiples of 32,768 / column count, and those of 0.3.0.

An earlier version stored all rows again unless the batches covered the file, on the ground that an interrupted run cannot be told from one of a file that has grown since. Mostly it can: 0.2.0 ended every batch but the last
at one of its chunk boundaries, and only from 100,000 rows or 16 MiB on.

| The batches that are found | The rerun |
|---|---|
| Cover the file | Stores nothing |
| End with a full batch at such a boundary | Stores the other rows, as 0.2.0 promised. If a shorter file ended exactly there, each row is still stored once |
| End with a batch below 100,000 rows and 8 MiB | Loads the file, which has grown |
| End otherwise | Is refused, with the number of loaded rows |
| Are followed by a used batch number with other rows | Is refused, unless the file is a single batch. That includes an unchanged file whose boundaries are unknown: after a change of the column count, or with values of over 64 characters on average |

**Cost:** Up to two searches for each batch, for a producer id that an earlier release has used.

**Test:** `UserCommandsTest.recognizesRepeatOfLoadByPreviousRelease` and `recognizesRepeatOfWideRowsFromPreviousRelease`. `LoadRerunTest.storesOnlyRowsThatLoadOfRelease020HasNot` and `refusesFileThatMayHaveGrownSinceLoadOfRelease020` fail without the second fix.
