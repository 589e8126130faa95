# The rerun of a load by its file names revived rows

**Found by:** an independent model tester (`load_rerun_by_file_names_revives_rows`). It was caused by the fix of [the edited file](load-skips-reverted-file-in-new-path-list.md), and never released.

**How it showed:** With one `--producer-id`: load a directory, add a file, load the directory, delete a row, and load `directory/*`. The last run stored all rows again.

**Cause:** `load` recorded a generation for its paths and another for its files, and sent the rows under the higher. A run that had only the files' record selected the lower, which no ingest had used.

**Fix:** It selects the generation first, and records that under both keys.

**Test:** `LoadRerunTest.skipsFilesThatWereLoadedThroughTheirGrownDirectory`.
