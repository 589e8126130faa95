# Installing the merge of a range of narrow rows ended the node

**Found by:** an independent model tester of the merge area.

**How it showed:** With 120,000,000 narrow rows and 80,000,000 upserts in one shard, a node with a heap of 1.8 GiB exited with `OutOfMemoryError` in `PreparedInstall`.

**Cause:** The install collected the sequence of every hidden input row in one array, at about 20 bytes each.

**Fix:** `HiddenSequences` applies them in batches of about a million, each only to the output pages within its key bounds.

**Cost:** A batch and its set take up to about 60 MB, computed from their sizes, and are not reserved. More than a million hidden rows in memory take one pass over the outputs' sequences for each million.

**Test:** `ShardTableTest.hidesOutputRowsInBatchesOfBoundedSize` checks the bound itself.
