# A DELETE that exceeded a limit for one row was applied on the other shards

Found by an independent model tester of the DML area. `DELETE FROM rules WHERE 'abc' LIKE pattern` deleted 74 of 100 rows,
and every repeat answered `UNAVAILABLE`.

**Cause.** A statement whose condition could not fail was not checked first, and `LIKE` without an escape was wrongly said
not to fail.

**Fix.** Every `UPDATE` and `DELETE` is checked. `LIKE` counts as safe only with a short constant pattern, because the scan's
filter relies on that too.

**Cost.** A second scan for a statement that assigns constants.

**Test.** `StatementRecordsTest.deleteThatExceedsALimitForOneRowChangesNothing`. It fails without the fix.
