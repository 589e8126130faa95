# A subquery's result applied to a row that is newer than a change of its table

**Found by** a model developer, while fixing [the second evaluation](bug-reevaluation-reads-changed-source.md). It is fixed for rows
that are inserted after the statement's snapshots, and open for rows that are written between them.

**Symptom.** `DELETE FROM orders WHERE customer_id NOT IN (SELECT id FROM customers)` deleted an order that was inserted, after its
customer, while the statement ran. On two real nodes, two clients that repeated it for 20 s deleted 266 of 1,754 such orders.

**Cause.** An uncorrelated subquery was read once, and each owner applied its result to all current rows.

**Fix.** The query that reads the subqueries also selects the matching keys, and the owners recheck and change only those rows. This
includes a subquery in `SET`. Statements use the plan for correlated subqueries, in which a change of a compared column is a conflict.
Concurrent increments would fail with such conflicts, so for an `UPDATE` that could have them, the query returns the subqueries' results
besides the keys, and the owners evaluate the current version against those. The messages and stored records are unchanged.

**Open.** Each shard's snapshot is taken at its own time. If the source's precedes both inserts and the target's follows them, the
order matches in the query. The same load lost 1 of 3,286 orders in two runs with the fix. The query engine would have to take all
snapshots of the target before any of a source, which is not implemented. Two other options were rejected on paper:

- Changing only the keys that a second query also selects makes `WHERE k = (SELECT max(id) FROM feed)` match no row.
- Requiring unchanged versions of the sources stops every statement whose source has a feed.

**Not changed.** As in PostgreSQL at `READ COMMITTED`, a row that matched is changed even if a source has changed since.

**Cost.** Every matching key is staged and looked up. With 2,000,000 rows in 4 shards on two nodes of an overloaded machine, three
statements that change every row took 15 to 35 s instead of about 1 s, and one that changes one row 0.30 s instead of 0.06 s; one run
each. A `DELETE` can now end with `PARTLY_APPLIED` if a concurrent write changes a selected row's column that it compares with a subquery.

**Test.** In `ConcurrentMutationsTest`, all 11 cases of `changesOnlyRowsThatMatchedInSnapshot`,
`updateWithoutMatchInSnapshotChangesNothing` and `subqueryResultDoesNotApplyToRowWrittenAfterSourceChange` fail without the fix.
`rowInsertedBetweenSnapshotsOfTwoNodesIsNotDeleted` is an expected failure.
