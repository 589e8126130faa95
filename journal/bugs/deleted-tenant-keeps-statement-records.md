# Statement records of a tenant were written after its deletion

Found by an independent model tester of the DML area.

**Symptom.** Statements that ran during `tenant delete` failed afterwards and stored abort records, one with a value of the
tenant's rows.

**Cause.** The deletion removed the records once and did not wait for running statements.

**Fix.** Each node registers its statements in `RunningOperations`. The deletion's `CatalogBarrier` makes every node cancel
the tenant's queries and confirm only when those statements have ended. The records are deleted after that.

**Cost.** `tenant delete` waits for the tenant's statements. After 30 s it fails with UNAVAILABLE and is repeated.

**Test.** `TenantLifecycleTest.deletionWaitsForRunningStatementAndRemovesItsRecord`. With the fixes' checks taken out
together, it failed.
