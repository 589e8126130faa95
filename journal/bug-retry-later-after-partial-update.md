# An UPDATE got RETRY_LATER after a lost response

Found by an independent model tester of the history area. The connection to the owner was reset after the first part. The
documented retry incremented 344,064 rows twice.

**Cause.** That of [bug-moved-update-answers-retry-later.md](bug-moved-update-answers-retry-later.md), with a lost connection
in place of a killed owner.

**Fix.** The same. The reproduction drops the owner's responses from the start, so it now loses the check's response and
never reaches the first part. It was rerun with the drop beginning after the check.

**Cost.** The same.

**Test.** `UpdateExecutionTest.statementWithoutRequestIdWaitsOutARefusalThatHidesItsChange`.
