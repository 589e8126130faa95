# Concurrent renames gave a column a name without waiting

**Found by** a developer, by reading [the fix that reserves names](late-operation-passes-name-fence.md). It was not reproduced on real processes.

**Symptom.** A `DELETE` runs while its column `state` is renamed. One statement begins to rename it back, and another gives `state` to a
different column. The second did not wait for the `DELETE`, which could then remove rows that were written under the new names.

**Cause.** A column's own reservation admits the changes that use the name for it, whatever else is reserved. The last step also did not
check that its reservation still existed.

**Fix.** Fencing a reservation removes other renames' reservations of the name, and the last step requires that state. Those of `ADD COLUMN`
stay, so concurrent `ADD COLUMN IF NOT EXISTS` statements do not fail each other.

**Cost.** One of two conflicting alterations can get `UNAVAILABLE` before its repeat gets the final result.

**Test.** `RenameFenceTest.onlyLastFencedRenameGetsContestedColumnName`, which fails without either part.
