# An open ingest wrote to the old table or column after a swap

Found by an independent model tester of the cross-cutting area.

**Symptom.** A row that was sent two seconds after a table swap was acknowledged and stored in the retired table. After DROP
COLUMN and ADD COLUMN of one name, its value was NULL.

**Cause.** The ingest resolved its names at its first message and never again.

**Fix.** Each write fails with NOT_FOUND if its table's name has changed, or if one of its column names now belongs to
another column. An ingest that has written nothing then resolves its names again, as it did for a table that was created
anew. A column that is only dropped or renamed does not stop an ingest, which then counts as earlier than that change.

**Cost.** An ingest that has written a part, or has more than 16 MiB of converted source columns, fails instead.

**Test.** `NameChangeTest.openIngestWritesToTableAndColumnThatHaveItsNamesAtItsEnd`. With the fixes' checks taken out
together, it failed.
