# A bulk commit reused the preparation of a refused one, and skipped its flush

**Found by** the simulation: seed -210 at `b8cd3657`, with `SERIALIZABLE_STATEMENTS` for the rows of a manifest. No query had a wrong answer, and no row was lost.

**Symptom.** The manifest that a commit record had swapped in lacked three bulk rows, and also the later writes that had made those rows late. Only the replay of the log added the latter.

**Cause.** An owner retains a preparation for 2.5 s after its last demand. If the next reservation of the shard was sorted within that time, its grant took the
earlier flush for its own. The rows with which `StagedRowFilter` had compared the staged ones were then unflushed, and so were all others since the begin record.

**Fix.** The preparation records for which reservation it has flushed, and flushes again for another. The check is unchanged.

**Safety.** The second flush is the step that a first preparation runs, and the steps after it already repeat when the manifest changes.

**Cost.** Such a commit waits for one flush, like any other.

**Test.** `BulkOverlapTest.flushesForEachReservation`. It fails without the fix.
