# A subquery's result applies to a row that is newer than a change of its table

**Found by** a model developer, while fixing [the second evaluation](bug-reevaluation-reads-changed-source.md). It is open.

**Symptom.** `DELETE FROM t WHERE g NOT IN (SELECT g FROM allowed)` had applied its first part. `allowed` was changed or swapped, and a
row of `t` was then written. The statement deleted it by the old content of `allowed`, with a result that no serial order gives. Both
variants showed in one run on two real nodes.

**Cause.** Sources are read once, and each owner applies the results to the current version of each row. That keeps `SET n = n + 1`
from losing updates, but nothing orders a row's version against a source's changes.

**Options.** Both were rejected on paper; neither was implemented.

- Selecting the keys first, as for a correlated subquery, stages every key in the bucket. It still misses a new version in which the
  subquery's inputs are the same.
- Comparing the sources' versions before each part leaves a gap until the part is applied, unless the sources are locked. It would
  also stop every large statement whose source has a feed.

**Test.** `ConcurrentMutationsTest.subqueryResultDoesNotApplyToRowWrittenAfterSourceChange`, an expected failure.
