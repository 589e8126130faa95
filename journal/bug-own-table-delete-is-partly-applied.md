# A DELETE with an IN subquery on its own table often ends with PARTLY_APPLIED under a feed

Found by an independent model tester. It is open, and has no test.

**Symptom.** `DELETE FROM f WHERE n IN (SELECT n FROM f GROUP BY n HAVING count(*) > 1)` ran on 200 rows beside up to 10 upserts a second that
changed `n`. 30 of 50 statements ended with `PARTLY_APPLIED`, against none of 25 before [subqueries selected keys](bug-subquery-result-applies-to-newer-row.md).

**Cause.** Only an `UPDATE` sends a subquery's results to the owners. For a `DELETE`, a changed `n` makes the owner skip the row, and a
statement that reads its own table is not evaluated again.

**Untried fix.** Use the plan of an `UPDATE` for such a `DELETE`.
