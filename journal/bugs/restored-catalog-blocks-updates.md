# Running nodes could not update a restored catalog

**Found by:** an independent model tester of the operator's tools.

**How it showed:** After a deleted catalog was written back unchanged, definitions and takeovers timed out, while the nodes sent about 200 refused PUTs a second.

**Cause:** A node adopted an object only for a higher version, so it kept the ETag from before the restore.

**Fix:** A node adopts the ETag of an equal catalog. One that is missing, older than the version that the node knew before its request, or different at that version fails with `CORRUPT_DATA`, which each poll logs.

**Cost:** None in an intact bucket. A rollback of the catalog while no node runs is not detected.

**Test:** `CatalogTest.refusesRolledBackCatalogAndResumesOnceItIsRestored`, which fails without the fix.
