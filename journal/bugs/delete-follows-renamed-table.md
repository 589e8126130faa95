# DELETE FROM staging removed rows that were written to `live` after a rename

Found by an independent model tester of the cross-cutting area.

**Symptom.** A DELETE of 3M rows went on after `RENAME TO live` had returned, and removed 100 rows that were then ingested
into `live`.

**Cause.** Each part was evaluated on a new snapshot, and only the table's id was compared.

**Fix.** Every change of rows is registered in `RunningOperations` and then checks its names. A rename sets the new name with
`pending_rename_id`, waits until each node has read that and ended the table's operations, and clears the mark. Lookups of
the new name wait meanwhile, and finish the rename themselves after 2 s. A statement that loses its name between two parts
fails with PARTLY_APPLIED.

An owner also refuses a change under an old name once the rename has ended, in case its sender was paused or has timed out
(`RenameFence`, tested by `RenameFenceTest`). So does the [log leader](direct-append-lands-after-rename.md).

Two simpler designs were rejected on paper. Waiting without the mark lets a third client write under the new name before a
running TRUNCATE ends. Refusing at the owners leaves a small INSERT partly applied, and misses direct appends.

**Cost.** A rename takes two catalog updates and three rounds of confirmations instead of one of each. On two nodes with a
store latency of 60 ms, the median of 15 rose from 452 to 1,186 ms. It does not start while a node is unreachable, but a
partition that begins during it blocks the table until the partition or that node's lease ends.

**Test.** `NameChangeTest.renameAndWritesUnderNewNameWaitForRunningTruncate` and
`statementDoesNotFollowRenameAfterItsEvaluation`. With the fixes' checks taken out together, both failed.
