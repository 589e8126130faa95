# An interrupted migration script could not be completed

Found by an independent model tester of the clients area. The rerun stopped at its first, applied statement, with an error
that means "changed nothing".

**Cause.** The statement no longer fitted its table and had no record. A statement with a record failed too once its table
was dropped, because the record did not say that it was applied.

**Fix.** Every statement with a request id has a record; see
[client-retry-across-swap-applies-twice.md](client-retry-across-swap-applies-twice.md). An applied record is replaced
by its row count. The repeat of a completed statement on a dropped table now returns that count and not `NOT_FOUND`;
`RetriesTest.lateRepeatLeavesARecreatedTableAlone` was changed to expect it.

**Cost.** That of the record.

**Test.** `StatementRecordsTest.rerunOfScriptSkipsItsCompletedStatementsAndRunsTheRest`. It fails without the fix.
