# A crash during CREATE TABLE left the table without its retention

Found by an independent model tester of the cross-cutting area.

**Symptom.** The node was killed as soon as the catalog had the table. A repeated `CREATE TABLE IF NOT EXISTS` succeeded, and
expired rows stayed for good.

**Cause.** The table and its `retention_days` were two catalog updates.

**Fix.** The entry is added with its retention.

**Cost.** None: it saves an update.

**Test.** `NameChangeTest.firstCatalogWithNewTableHasItsRetention`. It fails if a second update sets the retention.
