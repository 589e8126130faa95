# The replacement of a column stops a statement that does not use it

**Found by** the promise check at the backlog bound.

**Symptom.** `UPDATE t SET counter = counter + 1` waited out backpressure while another column was dropped and added again. It ended with
`PARTLY_APPLIED` and its row count. Release 0.2.0 has no such check.

**Cause.** A statement's record holds the names of all columns, and [it is applied under them](bug-repeat-follows-replaced-column.md).

**Open.** The check should cover only the columns that the statement reads or assigns. No fix was tried.

**Test.** `NameChangeTest.statementCompletesAfterUnusedColumnIsReplaced`, an expected failure.
