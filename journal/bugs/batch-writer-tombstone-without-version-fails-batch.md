# One `deleteRow` without a version discarded a `BatchWriter`'s batch

**Found by:** an independent model tester (`v4_clients/batch_writer_tombstone_without_version_fails_batch`).

**How it showed:** `deleteRow` returned, and `close` threw. None of the 100 valid rows was stored.

**Cause:** The client did not know which column is the version.

**Fix:** A table's Arrow schema names it in its metadata, and `deleteRow` throws alone.

**Test:** `LoadFilesTest.refusesOnlyTheTombstoneThatLacksItsVersion`.
