# An UPDATE got RETRY_LATER after a lost response

Found by an independent model tester of the history area. The connection to the owner was reset after the first part. The
documented retry incremented 344,064 rows twice.

**Cause.** That of [moved-update-answers-retry-later.md](moved-update-answers-retry-later.md), with a lost connection
in place of a killed owner.

**Fix.** The same.

**Reproduction.** The finder's script drops the owner's responses from the start, so it now loses that of the check, and ends in
an error of its own because no part is applied. The check cannot be left out, even on one shard or if no row can fail: it is the
only call whose `RETRY_LATER` proves that nothing changed, since a lost call of the first part may apply after a refusal. A copy
pauses the store, so that the check is answered and the part waits, and begins to drop responses then. With the same check of
the rows it passes, and fails on 0.2.0.

**Cost.** The same.

**Test.** `UpdateExecutionTest.statementWithoutRequestIdWaitsOutARefusalThatHidesItsChange`.
