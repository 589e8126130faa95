# DROP TABLE, TRUNCATE and ALTER TABLE followed a table through a rename

Found by an independent model tester of the DML area.

**Symptom.** `DROP TABLE staging` and a concurrent `ALTER TABLE staging RENAME TO live` both succeeded, and `live` was gone,
in 26 to 28 of 30 rounds. TRUNCATE removed rows that were written to `live`.

**Cause.** The name was resolved to an id before the statement was committed, and only the id was compared afterwards.

**Fix.** DROP TABLE, ALTER TABLE and a change of retention check the table's name inside their catalog update. DROP COLUMN
and RENAME COLUMN had the same gap and check the column's name. For TRUNCATE see delete-follows-renamed-table.md.

**Cost.** Of two statements that race, one now fails with NOT_FOUND, unless it has IF EXISTS.

**Test.** `NameChangeTest.statementDoesNotFollowRenameAfterItsEvaluation`. With the fixes' checks taken out together, it
failed.
