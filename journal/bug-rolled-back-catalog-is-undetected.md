# A catalog that is rolled back while no node runs is not detected

**Found by** the developer who made [running nodes refuse](bug-restored-catalog-blocks-updates.md) such a catalog.

**Symptom.** A node starts on the earlier version without an error, so later tenants, tables and token rotations are gone.

**Cause.** The earlier catalog is valid, and a starting node compares it with nothing.

**Open.** The leases record the catalog versions that their nodes confirmed, and a starting node reads all of them, so it could refuse an older catalog.
That was not built: an operator who has only an earlier version would then need a way to accept it.

**Test.** `MissingCatalogTest.refusesToStartWithRolledBackCatalog`, an expected failure.
