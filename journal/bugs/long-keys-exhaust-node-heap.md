# Rows with a large composite key took a node's whole memory

**Found by:** an independent model tester of the merge area.

**How it showed:** 384 merged rows with keys of 1 MB reserved 1.31 of 1.34 GB, and another tenant's ingest was refused from then on.

**Cause:** An open base file kept each page's first key three times, a page held one such row, and nothing limited the metadata of files. Its estimate also took the length of the last key for that of every key.

**Fix:** File metadata is a fourth unit of the backlog's shares, limited to two fifths of the heap capacity, so it also limits credit for direct appends. Un-compacted rows count with the most that their page keys can add. The estimate uses the keys' real size, a reader keeps two copies, and page keys count toward the size at which an output file ends. A takeover loads keys up to 1.2 times the limit, estimated from the manifest, and leaves further shards unloaded. No limit on keys was lowered.

**Failed attempts:** The first fix limited only writes. A node of `bench extremes` then ran out of heap while it took over two other nodes' long keys, so loads are limited too. Shortened page keys were considered and not built: keys that differ only in their last column defeat them.

**Cost:** A tenant at the limit is refused until it removes data or gets more heap; before, it could go on at the expense of all others. Wide tables and very many rows count too. A table with more than about 15 `VARCHAR` key columns can reach this limit before the byte bound. An unloaded shard cannot be read until it fits or moves. Page keys of files from 0.2.0 count only once those are open.

**Test:** `BacklogTest.limitsFileMetadataAndLeavesSmallShareAfterTakeover`, `loadsInheritedKeysOnlyUpToTheirLimit` and `ShardTableTest.estimatesMetadataFromLongPageKeysBeforeAShortLastKey`. The first two fail when the limit is removed; the third was not run without the fix. The reproduction passes: the tenant is refused after 224 rows, with 558 MB reserved.
