# The replacement of a column stopped a large ingest that omitted it

**Found by** a model developer, by reading. It was not reproduced on real processes, and no release had it.

**Symptom.** An ingest above 64 MiB failed with "Column note of table t was replaced", although it had no such column.

**Cause.** [The fix for statements](unused-column-stops-statement.md) did not cover ingests. A small one hid that, because it resolves its names again.

**Fix.** An ingest is written under the names of only the columns that its client sends.

**Cost.** One copy of the schema for each ingest that omits columns; not measured.

**Test.** `NameChangeTest.ingestInPartsDependsOnlyOnNamesOfItsColumns`, which fails without the fix.
