# An UPDATE had no deadline in a store outage

Found by an independent model tester, by reading. If the store stopped answering after a statement's check, the statement
waited until the outage ended, while other writes fail after 30 s.

**Cause.** Its owner waits for the log, and the call to the owner has no timeout, because a scan may take any time.

**Fix.** Every 10 s of such a wait, the receiving node checks its own lease, and answers `UNAVAILABLE` if that has expired.
The operation stays registered, so a rename still waits for it. A statement without a request id, which nobody can resume,
repeats the call until the query timeout.

**Cost.** One timer for each call of a statement to its shards.

**Test.** `StatementRecordsTest.updateFailsWhileStoreOutageLasts`. It fails without the fix.
