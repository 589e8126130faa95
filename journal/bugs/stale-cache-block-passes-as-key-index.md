# After a lost cache write, a node returned another tenant's keys

**Found by** an independent model tester (`v4_reads/stale_cache_block_passes_as_key_index`).

**Symptom.** Two tenants loaded tables of the same shape, one after the other, and the cache file then got its earlier content back, as after a failed writeback. The second tenant read the first one's keys, and an upsert left two rows.

**Cause.** A section of a key index holds its own checksum, which covers only its bytes and its offset. So does a file's metadata. Those of another file with the same layout passed.

**Fix.** The cache stores those blocks XORed with a hash of their object key (`BlockMask`). Another file's bytes then fail the existing checksums, and are fetched again. The [salt of new base files](query-reads-misplaced-base-file.md), the tester's suggestion, does the same, but alone it would leave every stored file unprotected until the pool has rewritten it.

**Cost.** One XOR for each 8 bytes that are read from an index, and a copy of each index block that is written. In four side-by-side runs of `KeySearchBenchmark` on a busy machine, a searched UUID took 665, 788, 809 and 784 ns before, and 691, 785, 686 and 698 ns after; with 2,048 writes a search, 1,097 to 1,265 and 1,191 to 1,261 ns. A first version that unmasked in a pass of its own took 1,204 to 1,395 ns there, against 1,021 to 1,156. The index blocks that an earlier release has cached fail their checksums, so a node downloads them again after the upgrade.

**Test.** `LostCacheWriteTest`, for metadata, filter blocks and leaves. Without the mask, three of the four cases of `supersedesStoredRows` count duplicated rows.
