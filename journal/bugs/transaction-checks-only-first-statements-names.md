# A transaction stores a value in a replaced or renamed column

**Found by:** an independent model tester, with no fault.

**How it showed:** Only a transaction's second `INSERT` named a column. Another client replaced that column, or swapped its name with another's. `COMMIT` succeeded, and the value was NULL or in the other column.

**Cause:** A statement's table definition hides the columns that it does not name, and a change set kept only the first definition of each table.

**Fix:** A change set merges the names of all its statements, and the commit checks those.

**Test:** `PostgresProtocolTest.checksNamesOfEveryStatementOfTransaction` and `refusesTransactionThatUsesOneNameForTwoColumns`.
