# A catalog that was rolled back while no node ran was not detected

**Found by** the developer who made [running nodes refuse](restored-catalog-blocks-updates.md) such a catalog.

**Symptom.** A node started on the earlier version without an error, so later tenants, tables and token rotations were gone.

**Cause.** The earlier catalog is valid, and a starting node compared it with nothing.

**Fix.** The catalog has a version record, as a manifest has. A node raises it before it uses a version, whether it has written or
only read that version. A catalog below the record is read once more, because an update may lie between the two reads, and then
fails with `CORRUPT_DATA`. The record is never above a stored catalog, so no crash causes a refusal. An operator who has only an earlier
catalog [deletes the record](../../docs/recovery.md#an-earlier-catalog). A rollback of both objects does not stop a start.

**A rollback of both** is proved by a tenant that the log has and the catalog lacks. That tenant's token gets `CORRUPT_DATA` with the
catalog's key, and no longer "not valid". A node's first unknown token makes it read every stream that exists, because the earlier catalog
may name none. Refusing the start was rejected: it would make each start wait for all streams' leaders, and would leave the operator who has
only an earlier catalog no way to start. Rolled-back policies and members leave no evidence in the log.

**Rejected.** The leases' `confirmed_catalog_version` follows a change by up to a renewal, and only after the operations that the change
refuses. A crash in that time leaves no evidence of an acknowledged `CREATE TABLE`. Leases cannot be deleted either, so accepting an
earlier catalog would have needed a flag.

**Cost.** One more PUT for each update of the catalog, and one more GET on each other node, each in sequence with the existing requests.

**Test.** `MissingCatalogTest.refusesToStartWithRolledBackCatalog`, which was an expected failure,
`startsWithEarlierCatalogOnceVersionRecordIsDeleted`, and five tests in `CatalogTest`. Two rules have a removal.
`refusesToStartWithCatalogThatIsRolledBackWithItsVersionRecord` is the expected failure for the rollback of both objects. `namesCatalogThatIsRolledBackWithItsVersionRecordToLaterTenant` covers the part that is detected.
