# A DELETE with many text calls was refused on an idle node

**Found by:** an independent model tester. It was a regression from the fix in `mutation-memory-is-unreserved.md`, and was never released.

**How it showed:** A `DELETE` with 100 terms `lower(s) LIKE ...` joined by `OR`, on 20,000 rows of 2 KB in 4 shards, reserved 1.4 GB and got
`RESOURCE_EXHAUSTED`. A `SELECT` with that condition ran.

**Cause:** Each operand of `OR` and `AND` sized its slices alone, for 1 MiB of text, and kept its own buffers.

**Fix:** Above 4 text calls, `RowEvaluator` sizes slices by the text volume of the whole condition, as a query's filter does. On a real node
the statement takes 3.0 s (one run, on a loaded machine), and the node still survives the three statements of the earlier bug.

**Failed attempt:** Slicing every condition with a text call slowed an `UPDATE` of 9,000 rows with `coalesce(s, '<900 KB>') <> p` from 0.1 s
to 5 s, because the result for NULL is not reused across copied slices. Conditions with more than 4 text calls still have that cost.

**Cost:** A batch that needs more than one slice is copied once. A condition whose buffers exceed the limit for a single row is still refused.

**Test:** `MutationMemoryTest.conditionWithManyTextCallsIsEvaluatedInSlices` fails without the fix.
