# A statement that a rename had stopped was applied by a later attempt

Found by a run of `tools/promise-check` on the fix in delete-follows-renamed-table.md, which caused it. No release had it.

**Symptom.** An UPDATE with a request id got `PARTLY_APPLIED` after a rename of its table. Once the table had its name again,
another attempt changed all 1,500 rows.

**Cause.** The error was returned but not stored, so the statement's committed evaluation stayed open.

**Fix.** The attempt commits the failure over the record, as it does for skipped rows. A DROP TABLE, ALTER TABLE or change of
retention that the catalog refuses for its name has changed nothing, and is aborted.

**Cost.** One more write of the record when a statement fails in this way.

**Test.** `NameChangeTest.failureAfterRenameStaysFinalWhenNameReturns`. It was not run on the unfixed code; the finder's script
fails there.
