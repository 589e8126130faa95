# A running UPDATE or DELETE followed its column to another name

Found by an independent model tester. `DELETE FROM users WHERE legacy IS NULL` had applied its first part when `legacy` was renamed.
It then deleted rows that were inserted after the rename had returned.

**Cause.** [The fix for dropped columns](statement-reads-dropped-column.md) refused only a column without a name.

**Fix.** An owner refuses an `UPDATE` or `DELETE` if a column that it uses has another name. A fenced reservation of the used
name counts as that name, because the sender may have seen the rename complete before the owner.

**Cost.** Such a statement ends with `PARTLY_APPLIED` and its row count.

**Tests.** `NameChangeTest.mutationStopsAfterUsedColumnLosesItsName` and `RenameFenceTest.acceptsMutationWhoseSenderHasSeenRenameComplete`.
