# A running UPDATE or DELETE read a dropped column as NULL in newer rows

**Found by** an independent model tester.

**Symptom.** `DELETE FROM users WHERE legacy IS NULL` had applied its first part when `legacy` was dropped. It then deleted rows that
were inserted after the drop. `UPDATE items SET amount = legacy` cleared their `amount`.

**Cause.** A column's name counted as stale only once another column had it.

**Fix.** An owner refuses an `UPDATE` or `DELETE` that uses a dropped column, and `DROP COLUMN` waits for the parts that owners
still run. An ingest or `INSERT` reads nothing when it is applied, so it continues.

**Cost.** Such a statement ends with `PARTLY_APPLIED` and its row count.

**Test.** `NameChangeTest.mutationStopsAfterUsedColumnLosesItsName` and
`RenameFenceTest.awaitsAndRefusesMutationOfDroppedColumnButAcceptsWrite`. Both fail without the fix.
