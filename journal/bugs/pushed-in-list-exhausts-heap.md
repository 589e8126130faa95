# Copies of a long IN list ended a node

**Found by:** an independent model tester of the sql area.

**How it showed:** A SELECT of 1.1 MB that filtered a UNION ALL of joins by 150,000 values ended its node with `OutOfMemoryError`.

**Cause:** The optimizer copied the list to every branch and every equal column, and nothing counted the copies.

**Fix:** `CopyBudget` allows 200,000 further nodes in one plan, for unions, equalities, implied restrictions and substitutions. A condition
beyond that stays where it is. Long text counts by its length there and in the plan's reservation. The binder refuses a statement whose
aliases and WITH queries expand its text values to over 128 Mi characters, since folding can copy each use.

**Cost:** A very long list may filter later than before.

**Test:** `PlanSizeTest.longListIsNotCopiedToEveryBranchOrTable` and `refusesToFoldManyCopiesOfLongText`.
Both fail when the limits are removed.
