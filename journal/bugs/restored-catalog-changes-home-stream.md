# Restoring a catalog from before the upgrade revives a rotated token and loses tables

**Found by:** an independent model tester (`v4_followups/restored_catalog_changes_home_stream`).

**How it showed:** After the procedure of `docs/recovery.md` with a catalog of 0.3.0 that listed nine nodes, one tenant had its revoked token again, and had lost its newer table.

**Cause:** That catalog has no home streams. They were assigned again, by another member count, and the new stream imported the old token and tables.

**Fix:** Before it assigns a stream, a joining node reads the catalog of each stream that has had a leader since format version 4, and takes the one that has the tenant, also as deleted. If one of them is damaged, a tenant that the others lack is assigned to it, and so fails with `CORRUPT_DATA`.

**Cost:** Up to 16 reads and 32 listings at the first start after an upgrade from before 0.4.0, or after such a restore.

**Test:** `CatalogImportTest.restoredObjectKeepsTokenAndTablesOfLog`.
