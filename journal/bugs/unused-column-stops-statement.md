# The replacement of a column stopped a statement that did not use it

**Found by** the promise check at the backlog bound.

**Symptom.** `UPDATE t SET counter = counter + 1` waited out backpressure while another column was dropped and added again. It ended with
`PARTLY_APPLIED` and its row count. No release had it.

**Cause.** A statement's record held the names of all columns, and [it is applied under them](repeat-follows-replaced-column.md).

**Fix.** The planner hides the columns that a statement does not use, so neither its record nor its checks have their names. A statement
uses the columns that it assigns, those that a name resolves to, and those that its subqueries read from its own table. An `INSERT`
without a column list assigns all, `DROP PARTITION` uses its partition column, and `TRUNCATE` none. The owner still copies every column of an
updated row, by index. A record of an earlier build has all names, and all are checked.

Taking the columns from the encoded expressions was rejected on paper: `WHERE c IS NOT NULL` is folded to `TRUE` for a `NOT NULL` column, and
such a `DELETE` would then follow a replacement of `c`.

**Cost.** One more copy of the schema for each planned change; not measured.

**Test.** In `NameChangeTest`, `statementCompletesAfterUnusedColumnIsReplaced` was an expected failure.
`repeatEvaluatesSkippedRowsAfterUnusedColumnIsReplaced` and `partitionDropUsesOnlyItsPartitionColumn` also fail without the fix, and
`statementStopsAfterUsedColumnIsReplaced` covers what must still be refused.
