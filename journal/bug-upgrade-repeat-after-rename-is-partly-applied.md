# The repeat of a fully applied statement ends with PARTLY_APPLIED after a rename (open)

Found by an independent model tester. 0.2.0 acknowledged an `INSERT INTO staging SELECT ...` with a request id, and the table
was renamed. After the upgrade, the repeat got PARTLY_APPLIED, where 0.2.0 returned the row count. The repeat changes no row,
but a user who then repairs the statement by hand applies it twice.

**Cause.** 0.2.0 replaced a record by its row count only if it had staged parts, so its completed records still hold their
changes. `RecordApplier.getTable` refuses the new name before any ledger is asked, and `UpdateExecution` commits that as the
statement's failure. A statement of this version gets the same error if its attempt ends between its last write and
`completeRecord`.

**Open.** No fix was attempted. Before it commits the failure, the attempt must ask each shard's ledger whether every part is
complete, without applying anything. `Warehouse` has no such operation. Applying the record under the new name instead would
let an incomplete statement follow a rename, which `NameChangeTest` forbids.

**Test.** `UpdateExecutionTest.repeatOfFullyAppliedRecordReturnsRowCountAfterRename`, marked `@ExpectedFailure`. It uses a
record whose last response was lost, not one that 0.2.0 stored.
