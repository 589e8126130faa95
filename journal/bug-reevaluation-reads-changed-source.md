# A second evaluation read a source table that had been replaced or changed

**Found by** an independent model tester.

**Symptom.** `DELETE FROM t WHERE NOT EXISTS (SELECT 1 FROM allowed a WHERE a.g = t.g)` had applied its first part. `allowed` was
swapped for a table that allows `g = 2`, and a row of `t` was then written with that value. The statement deleted it, which no serial
order gives. Reused column names and an `UPDATE` of `allowed` had the same effect. No release had it.

**Cause.** The [evaluation of skipped rows](bug-skipped-rows.md) ran the first plan, or in a repeat a new one, on new snapshots. Only
the target table's names were checked. One statement could thus combine two states of a source, or read it under a name that it had lost.

**Fix.** Before the first evaluation, the statement reads each source's id, names and data version, and stores them in its record. A
shard's data version is its last sequence number plus its count of partition drops, which the manifest now holds. A later evaluation
is committed only if all of them are the same after its queries. Otherwise the statement ends with `PARTLY_APPLIED` and both row
counts. A record of an earlier build has no versions, so it ends in the same way.

Keeping the first snapshots was rejected on paper: they survive neither a move of a shard nor a repeat on another node.

**Not changed.** The first evaluation applies the results of its subqueries to the current version of each row, as
[sql.md](../docs/sql.md#atomicity-and-isolation) says. That is [an open bug](bug-subquery-result-applies-to-newer-row.md).

**Cost.** One call to the owners of all shards of each source, unless the statement reads its own table; not measured. The statement
therefore needs those shards even if its query reads only some. A row conflict together with any change of a source, also of an
unrelated row, now gives `PARTLY_APPLIED` if other rows are changed already.

**Test.** `ConcurrentMutationsTest.skippedRowIsNotEvaluatedAfterSourceChange` and `repeatDoesNotEvaluateSkippedRowAfterSourceChange`.
13 of their 14 cases fail without the comparison. On two real nodes, a swap of tables, a swap of columns and an `UPDATE` of the source each
lost the row before the fix, and kept it afterwards.
