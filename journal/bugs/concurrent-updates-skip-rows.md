# Two UPDATEs on one shard gave a result that neither order gives

Found by an independent model tester of the history area. `SET status = 'closed' WHERE status = 'open'` and its inverse
swapped two rows in 100 of 100 trials.

**Cause.** A concurrent write was compared only with the keys that a statement changes, and not with its condition.

**Fix.** If a statement is among the concurrent writes, a written row that the statement matches is a conflict too. Plain
writes read nothing, so a statement can still be ordered before them, and ingest causes no new conflict. Conditions are
evaluated off the event loop.

**Cost.** More conflicts among concurrent statements with overlapping conditions.

**Test.** `MutationConflictTest.concurrentStatementsGiveTheResultOfOneOrder`. It fails without the fix.
