# A subquery's result applied to a row that is newer than a change of its table

**Found by** a model developer, while fixing [the second evaluation](reevaluation-reads-changed-source.md).

**Symptom.** `DELETE FROM orders WHERE customer_id NOT IN (SELECT id FROM customers)` deleted an order that was inserted, after its
customer, while the statement ran. On two real nodes, two clients that repeated it for 20 s deleted 266 of 1,754 such orders.

**Cause.** An uncorrelated subquery was read once, and each owner applied its result to all current rows.

**Fix.** The query that reads the subqueries also selects the matching keys, and the owners recheck and change only those rows. This
includes a subquery in `SET`. Statements use the plan for correlated subqueries, in which a change of a compared column is a conflict.
Concurrent increments would fail with such conflicts, so for an `UPDATE` that could have them, the query returns the subqueries' results
besides the keys, and the owners evaluate the current version against those. The messages and stored records are unchanged.

**Second fix.** That load still lost 1 of 3,286 orders, because each shard's snapshot is taken at its own time: the source's could precede
both inserts, and the target's follow them. The planner now marks the target's scan, and all nodes take its snapshots
before any starts the read barrier of the sources. A subquery on the target's table first read a
second snapshot, which [was undone](self-join-matches-own-version.md). Before that, five shapes of cleanup ran under a feed on three real nodes, one run each:

| Fault | Rows wrongly changed before | After |
|---|---|---|
| A random node is paused for 0.4 s every 0.7 s | 35 of 2,463, in all five shapes | 0 of 5,564 |
| A node is killed, another stopped, and columns are added (limit of 4 rounds) | Not run | 0 of 17,498 |

The order alone lets a source select a row that the target's snapshot lacks, so a round during which the target is written is repeated.
Beside about 400 inserts a second, `WHERE id = (SELECT max(id) FROM t)` matched no row in 4 of 86 statements with a limit of 4 rounds, and in 0 of 132 with 16.

Two other options were rejected on paper:

- Changing only the keys that a second query also selects makes `WHERE k = (SELECT max(id) FROM feed)` match no row.
- Requiring unchanged versions of the sources stops every statement whose source has a feed.

**Open.** Both cases can change a row that no serial order would, and need one snapshot across shards, which the logs do not provide.

- The sources are not simultaneous with each other, as before.
- After 16 rounds with writes, the shards of the statement's own table are not simultaneous, as before. Reading that table as its target
  snapshot plus the keys inserted since would cover an orphan cleanup, and was not tried.

**Not changed.** As in PostgreSQL at `READ COMMITTED`, a row that matched is changed even if a source has changed since.

**Cost.** Every matching key is staged and looked up. With 2,000,000 rows in 4 shards on two nodes of an overloaded machine, three
statements that change every row took 15 to 35 s instead of about 1 s, and one that changes one row 0.30 s instead of 0.06 s; one run
each. A `DELETE` can now end with `PARTLY_APPLIED` if a concurrent write changes a selected row's column that it compares with a subquery.

**Test.** In `ConcurrentMutationsTest`, all 11 cases of `changesOnlyRowsThatMatchedInSnapshot`,
`updateWithoutMatchInSnapshotChangesNothing` and `subqueryResultDoesNotApplyToRowWrittenAfterSourceChange` fail without the fix.
All 6 cases of `rowInsertedBetweenSnapshotsOfTwoNodesIsNotDeleted` fail without the second fix, as do cases of `SnapshotOrderTest` and of
`QuerySnapshotTest`, whose `valueThatMovesBetweenSourcesIsFound` is an expected failure, as is
`SnapshotOrderTest.sourceScanOfTargetTableHasEveryEarlierWrite`.

[Reads at one position](../read-positions.md) have since replaced the rounds of snapshots, and ended the anomalies that those left.
