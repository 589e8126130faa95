# The repeat of a fully applied statement ended with PARTLY_APPLIED after a rename

Found by an independent model tester. 0.2.0 acknowledged an `INSERT INTO staging SELECT ...` with a request id, and the table
was renamed. After the upgrade, the repeat got `PARTLY_APPLIED`, where 0.2.0 returned the row count. A user who then repaired
the statement by hand applied it twice. No release had it.

**Cause.** 0.2.0 replaced a record by its row count only if it had staged parts, so its completed records still hold their
changes. So does the record of an attempt that ends just after its last write. The repeat refused the table's new name before
any ledger was asked, and committed that as the statement's failure.

**Fix.** A new shard operation returns what a ledger has of a request, under any name of the table. An attempt that a rename
or a replaced column has stopped waits for the rename to end, and asks for each part. If all are complete, it returns their
row count. Otherwise its `PARTLY_APPLIED` states the number of changed rows. Applying the record under the new name was
rejected, because an incomplete statement would then follow a rename.

This first fix read the ledgers too early [after a column's name was reused](repeat-after-column-reuse-reports-no-rows.md), and its count
was not final [if the old name returned](attempt-continues-after-name-returns.md).

**Cost.** Such an attempt reads the catalog and its staged parts again, and makes one round of confirmations and one call to the owners for each part.

**Test.** `NameChangeTest.repeatOfAppliedRecordReturnsRowCountAfterRename`, whose four statements fail without the fix, and
`UpdateExecutionTest.repeatOfFullyAppliedRecordReturnsRowCountAfterRename`, which was an expected failure.
