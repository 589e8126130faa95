# The size of its condition decided whether an UPDATE failed

**Found by:** an independent model tester. It was a regression from the fix in `mutation-memory-is-unreserved.md`, and was never released.

**How it showed:** `UPDATE ... WHERE 10 / n > 1 AND n <> 0` ran, but failed with a division by zero once `AND lower(kind) IN (...)` with 10 values
was added.

**Cause:** Only the scan's filter evaluated the infallible conjuncts first, and a filter with a text call and over 12 nodes was dropped whole.

**Fix:** `BoundMutation` also evaluates the infallible conjuncts first on the scanned rows, so errors do not depend on the filter. A filter
over 12 nodes keeps its conjuncts that compute no text. No attempt failed.

**Not changed:** A text conjunct beyond that limit is evaluated after all columns of the rows are read, which is slower than the filter. A
batch of parameter rows has no filter, and its conjuncts are not reordered.

**Test:** `MutationMemoryTest.infallibleConjunctsAreEvaluatedFirstForAnyConditionSize` fails without the fix.
