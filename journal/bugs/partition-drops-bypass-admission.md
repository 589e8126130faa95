# A loop of partition drops fills the heap

**Found by:** a model tester. One client dropped partitions of a table with 1.5M rows and two shards, one after another, on a node with
a heap of 1 GiB. In 100 s and 2,659 drops, another tenant's one-row `INSERT` was refused eight times, and the table's feed had a gap of 28 s.

**Cause:** A drop needs no credit, and costs its owner a pass over the rows in memory. The leader limits only the product of unflushed
edits and shards, to 1,024. The drops also [stop all merges](partition-drops-stop-merges.md), so their tombstones accumulate, and each
drop and flush takes time in proportion to them.

**Open.** `RepeatedDropTest.pacesDropsUntilOwnerHasFlushed` is an expected failure.
