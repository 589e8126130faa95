# A loop of partition drops fills the heap

**Found by:** a model tester. One client dropped partitions of a table with 1.5M rows and two shards, one after another, on a node with
a heap of 1 GiB. In 100 s and 2,659 drops, another tenant's one-row `INSERT` was refused eight times, and the table's feed had a gap of 28 s.

**Cause:** A drop needs no credit, and costs its owner a pass over the rows in memory. The leader limited only the product of unflushed
edits and shards, to 1,024. The drops also [stopped all merges](partition-drops-stop-merges.md), so their tombstones accumulated, and each
drop and flush takes time in proportion to them.

**Fix:** The leader also limits a table to 16 unflushed edits, and pauses after 64 edits for the merges that remove their tombstones.
Three runs then made 2,936, 2,561 and 2,817 drops in 100 s without an error, and with gaps of at most 0.9 s, on a busy machine.

**Cost:** A drop may wait 5 s. If an owner cannot flush, each drop after the 16th does.

**Remains:** Tombstones still accumulate on files that no merge rewrites: while the pool is down, or if the merge takes longer than a pause.
They then grow by at most 64 in 5 s.

**Test:** `RepeatedDropTest.pacesDropsUntilOwnerHasFlushed`, which failed without the fix, and `boundsTombstonesOfFileWhileDropsRepeat`.
