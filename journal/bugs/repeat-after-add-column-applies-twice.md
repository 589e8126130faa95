# The repeat of a large INSERT revived deleted rows after ADD COLUMN

Found by an independent model tester of the DML area. 21,472 of 300,000 deleted rows came back.

**Cause.** Whether an `INSERT` of constants was one write without a record depended on its size in the current schema. With
another column the repeat had two parts, and no ledger knew the second.

**Fix.** Every statement with a request id has a record; see
[client-retry-across-swap-applies-twice.md](client-retry-across-swap-applies-twice.md).

**Cost.** That of the record.

**Test.** `StatementRecordsTest.repeatAfterAddColumnRevivesNoRow`. It fails without the fix.
