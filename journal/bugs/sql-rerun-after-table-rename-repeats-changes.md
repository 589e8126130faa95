# The rerun of a script that renames tables applied its changes again

Found by an independent model tester of the clients area. With the same `--producer-id`, the rerun of a blue/green swap
emptied the table that had the name by then, and skipped the statement that had filled it.

**Cause.** `DELETE FROM standby` and a one-row `UPDATE` had no record, so the rerun resolved their names to other tables,
whose ledgers did not know them.

**Fix.** Every statement with a request id has a record; see
[client-retry-across-swap-applies-twice.md](client-retry-across-swap-applies-twice.md).

**Cost.** That of the record.

**Test.** `StatementRecordsTest.repeatAfterTableSwapChangesNothing`. It fails without the fix.
