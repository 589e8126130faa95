# A second evaluation read a source table that had been replaced or changed

**Found by** an independent model tester.

**Symptom.** `DELETE FROM t WHERE NOT EXISTS (SELECT 1 FROM allowed a WHERE a.g = t.g)` had applied its first part. `allowed` was
swapped for a table that allows `g = 2`, and a row of `t` was then written with that value. The statement deleted it, which no serial
order gives. Reused column names and an `UPDATE` of `allowed` had the same effect. No release had it.

**Cause.** The [evaluation of skipped rows](skipped-rows.md) ran the first plan, or in a repeat a new one, on new snapshots. Only
the target table's names were checked. One statement could thus combine two states of a source, or read it under a name that it had lost.

**Fix.** The statement's record holds each source's id and names. A later evaluation is committed only if they are the same after its
queries. Otherwise the statement ends with `PARTLY_APPLIED` and both row counts. A record of an earlier build has none, so it ends in the same way.

**Failed attempt.** The first fix also compared a version of each source's rows. Another tester showed that any write to a source, even of
a row that joins nothing, then left a joined `UPDATE` partly applied for good: 10 of 44 statements at one such write a second, and 52 of 67 at seven
to ten. That was worse than the bug, and was removed with its three test inputs. Keeping the first snapshots was rejected on paper: they survive neither a
move of a shard nor a repeat on another node.

**Open.** A skipped row is evaluated on the source's current rows, so one statement can combine two states of a source.

**Cost.** A row conflict together with any alteration of a source gives `PARTLY_APPLIED` if other rows are changed already.

**Tests.** In `ConcurrentMutationsTest`: `skippedRowIsNotEvaluatedAfterSourceChange`, `repeatDoesNotEvaluateSkippedRowAfterSourceChange` and
`skippedRowIsEvaluatedAfterUnrelatedWriteToSource`. `statementDoesNotCombineTwoStatesOfSource` is an expected failure. On two real nodes, a swap of
tables and a swap of columns each lost the row before the fix, and kept it afterwards.

**Closed** by deleting the mechanism: a statement is now [one query and one commit record](../statements-as-records.md).
