# `--ignore-extra-columns` turned a change file's deletes into rows of NULLs

**Found by:** an independent model tester (`v4_clients/load_turns_tombstones_into_null_rows`).

**How it showed:** The row `2,,true` under the header `id,name,_deleted` replaced key 2 with a NULL name.

**Cause:** `load` took the reserved column for an unknown one.

**Fix:** An ignored `_deleted` column is still read, in every format, and a row that it marks is refused. Refusing the column itself would have broken exports in which it is always false.

**Test:** `FileStagerTest.ignoresDeletedColumnOnlyIfNoRowIsMarked`.
