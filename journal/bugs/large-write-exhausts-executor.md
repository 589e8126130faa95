# The sort of one large write ended every executor that took it

**Found by** an independent model tester (`v4_bulk/large_write_exhausts_executor`).

**Symptom.** An `INSERT ... SELECT` of 800,000 rows into a table of 1,000 columns ended each executor with `OutOfMemoryError`.

**Cause.** The merge opened all 133 temporary runs at once, each with a page index of about 7 MB. Nothing else bounded the metadata of an output file, the buffers of a cursor or a column's dictionary either.

**Fix.** The open inputs have a budget, and a merge takes several passes where they exceed it; see [executor-memory.md](../executor-memory.md).

**Cost.** A pass writes and reads its rows once more. A sparse table of 1,000 columns gets a file for about every 200,000 rows.

**Test.** `MergeMemoryTest`, and `MergerPropertyTest.keepsNewestRowOfEachKeyInSeveralPasses`.
