# An UPDATE changed rows and then ended with NOT_FOUND

Found by an independent model tester, in unreleased code. An `UPDATE ... FROM` without a request id changed 1,999 rows and
skipped one that another client had changed. A third client renamed the table during the second evaluation. The statement
ended with NOT_FOUND, which means that it changed nothing, in 5 of the tester's 41 statements.

**Cause.** `UpdateExecution.applyRecord` passed on the error of the table lookup unchanged. That is right for a first
evaluation, but not for a record with `earlier_row_count > 0`. UNAUTHENTICATED after a token rotation took the same path,
also with a request id.

**Fix.** For such a record, a rename gives PARTLY_APPLIED, and any other error but a dropped table gives UNAVAILABLE. The
message states `earlier_row_count`.

**Cost.** No further request. A RETRY_LATER for such a record becomes UNAVAILABLE and loses its suggested delay.

**Test.** `UpdateExecutionTest.renameBeforeSecondEvaluationIsAppliedReportsChangedRows` and
`tokenRotationBeforeSecondEvaluationIsAppliedReportsChangedRows`. Both failed without the fix.
