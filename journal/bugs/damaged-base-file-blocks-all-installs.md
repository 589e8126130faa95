# One damaged page stopped every merge of its shard

**Found by:** an independent model tester of the core.

**How it showed:** With one flipped bit in a base file's `_deleted` column, merges of other files were discarded and quarantined, until the backlog bound refused the tenant's writes.

**Cause:** An install first brings the bitmaps of all files up to date, because that needs the memory rows and files which it removes. The damaged page failed that step.

**Fix:** An install gives up a damaged page of a file that is not its input. Readers of that page fail with its cause.

**Cost:** Such a page stays unreadable after the file is restored, until the shard is opened again. The error says so.

**Test:** `ShardTableTest.installsMergeBesideFileWithDamagedPage`.
