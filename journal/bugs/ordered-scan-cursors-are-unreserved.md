# An ordered scan did not reserve its cursors

**Found by:** [the audit of a node's buffers](../memory-audit.md#unread-queries). It has no reproduction case.

**How it showed:** 16 unread ordered queries of 512 shards held 36 MiB, and had reserved 18.

**Cause:** The scan reserved only its batches. It also holds a cursor for each shard and run, and the sorted offsets of each shard's up to 512 unsorted rows.

**Fix:** It reserves 1 KiB for each cursor, and 4 bytes for each unsorted row, together with its batch. In bytes for each of 512 shards, measured on the scan alone:

| Rows of a shard | Held | Reserved before | After |
|---|---|---|---|
| 10 in memory | 987 | 272 | 1,336 |
| 500 in memory | 2,950 | 256 | 3,280 |
| 2,000 in memory | 897 | 256 | 1,280 |
| 500 in a file, just merged | 2,215 | 512 | 4,560 |

The audit's run on a whole node was not repeated.

**Cost:** No further call. Unsorted rows that are merged, or outside the key bounds, are reserved too.

**Test:** `TableMemoryTest.reservesCursorsOfOrderedScan`, whose four cases failed without the fix.
