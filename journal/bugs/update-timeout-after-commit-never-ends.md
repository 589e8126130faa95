# An UPDATE that timed out after its commit stayed partly applied

Found by an independent model tester, in the fix of
[statement-runs-without-timeout.md](statement-runs-without-timeout.md). No release had it. Rows were added to one
shard after the check of a slow `UPDATE`. The other shard applied it, and every attempt got `UNAVAILABLE` after the timeout.

**Cause.** The timeout also covered the evaluation that applies a committed statement, and such an evaluation keeps no
progress.

**Fix.** Only the check has the timeout. Ending with `PARTLY_APPLIED` was rejected, because a loaded machine would then leave
a statement half applied that can complete.

**Cost.** As in 0.2.0, nothing limits the work on rows that are written after the check. A rename of the table stays pending
until that evaluation ends, also if its client has cancelled it. Cancelling it for the rename was rejected for the same reason: the
statement could never complete under the new name.

**Test.** `MutationConflictTest.timeoutEndsCheckButNotApplication`. It uses the new method, and was not run without the fix;
the finder's script fails there.
