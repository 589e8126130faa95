# One INSERT ... VALUES ended a node

**Found by:** an independent model tester of the cross-cutting area.

**How it showed:** 400,000 keys for a table of 1,000 columns, or 4,000 parameter rows that each computed 1 MB, ended the node with
`OutOfMemoryError`.

**Cause:** A chunk was sized by rows and never divided a VALUES list, while each row held all columns of the table and its folded values.

**Fix:** A chunk ends at 16 MiB, also within a list. A list with a subquery must stay one plan, so it is refused if it is far above 64 MiB.
The reproduction starts no executor, so its 400 million values wait for merges until the client's timeout. With one executor, all
400,000 rows were written in under 60 s.

**Cost:** A list that is divided is bound twice.

**Test:** `PlanSizeTest.dividesValuesOfWideTable`, `keepsValuesWithSubqueryInOnePlan` and `dividesParameterRowsThatComputeLongValues`.
The first and the last fail if no list is divided, and the second if every list is.
