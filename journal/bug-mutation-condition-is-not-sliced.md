# A DELETE with many text calls was refused on an idle node

**Found by:** an independent model tester. It was a regression from the fix in `bug-mutation-memory-is-unreserved.md`, and was never released.

**How it showed:** A `DELETE` with 100 terms `lower(s) LIKE ...` joined by `OR`, on 20,000 rows of 2 KB in 4 shards, reserved 1.4 GB and got
`RESOURCE_EXHAUSTED`. A `SELECT` with that condition ran.

**Cause:** Each operand of `OR` and `AND` sized its slices alone, for 1 MiB of text, and kept its own buffers.

**Fix:** `RowEvaluator` sizes slices by the text volume of the whole condition, as a query's filter does. On a real node the statement takes
4.3 s (one run, on a loaded machine), and the node still survives the three statements of the earlier bug. No attempt failed.

**Cost:** A batch that needs more than one slice is copied once. A condition whose buffers exceed the limit for a single row is still refused.

**Test:** `MutationMemoryTest.conditionWithManyTextCallsIsEvaluatedInSlices` fails without the fix.
