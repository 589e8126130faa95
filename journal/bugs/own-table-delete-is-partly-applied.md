# A DELETE with an IN subquery on its own table often ends with PARTLY_APPLIED under a feed

**Found by** an independent model tester. It stays as [documented behaviour](../../docs/writing.md#atomicity-and-isolation), because the attempted fix loses a row.

**Symptom.** `DELETE FROM f WHERE n IN (SELECT n FROM f GROUP BY n HAVING count(*) > 1)` ran on 200 rows beside up to 10 upserts a second that
changed `n`. 30 of 50 statements ended with `PARTLY_APPLIED`, against none of 25 before [subqueries selected keys](subquery-result-applies-to-newer-row.md).

**Cause.** Only an `UPDATE` sends a subquery's results to the owners. For a `DELETE`, a changed `n` makes the owner skip the row, and a
statement that reads its own table is not evaluated again.

**Failed attempt.** With the plan of an `UPDATE`, the owner compares a row's new value with the old results. An orphan cleanup then deleted
a row that had meanwhile been assigned to a newly inserted parent. Limiting that plan to `IN` is no safer, because
`parent IN (SELECT parent FROM t EXCEPT SELECT k FROM t)` lost the same row as `parent NOT IN (SELECT k FROM t)`.

**Not tried.** An owner with both the old value and the results could keep, without an error, a row whose new value no longer matches.
That needs a third kind of plan and would not change the reported case, in which every new value matches.

**Test.** Both cases of `OwnTableDeleteTest.keepsRowAssignedToNewParent` pass, and lose the row with the attempted fix.
