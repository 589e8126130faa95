# A repeat reported no changed rows while the first attempt changed all of them

**Found by:** an independent model tester of the statement fixes.

**How it showed:** A column was dropped and added again during an `UPDATE`, which was then repeated. Every attempt got `PARTLY_APPLIED` with a row
count of 0, although all 600 rows changed. No release had it.

**Cause:** The [lookup of a stopped statement's outcome](bug-upgrade-repeat-after-rename-is-partly-applied.md) waited only for a rename of the table.
It read the ledgers while the first attempt still ran, and stored that count as final.

**Fix:** The lookup waits for every node's changes under outdated names, and an owner does not answer it while it runs the statement.

**Cost:** The repeat waits for the running attempt.

**Test:** `MutationConflictTest.reportsNoOutcomeWhileStatementIsEvaluated`, which fails without the fix. It covers the owner's part; only the finder's
script, which passes, covers the wait for other nodes.
