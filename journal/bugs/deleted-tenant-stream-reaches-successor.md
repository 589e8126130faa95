# A deleted tenant's open calls read, wrote and deleted the rows of its successor

Found by an independent model tester of the DML area, and as `deleted_tenant_writes_to_successor` by that of the operations
area.

**Symptom.** After `tenant delete shop` and `tenant create shop`, an open query of the old tenant read 390 rows of the new
one, its open ingest was stored there, and its prepared DELETE removed a row.

**Cause.** A call was authenticated once and kept only the tenant's name, by which it later resolved tables.

**Fix.** A call keeps a `TenantCredential`, with the token's hash, and gets its own view of the warehouse. That checks the
credential after each lookup, before each change of rows and inside each catalog update. Result streams and DoPut streams
check it at each message, and so do the admin calls that take a tenant's token.

**Cost.** A hash lookup for each check; not measured.

**Test.** `TenantLifecycleTest.openIngestOfDeletedTenantDoesNotReachSuccessor`. With the fixes' checks taken out together, it
failed.
