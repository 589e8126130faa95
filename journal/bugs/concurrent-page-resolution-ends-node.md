# Concurrent readers of one unresolved page ended a node

**Found by** an independent model tester (`v4_reads/concurrent_page_resolution_ends_node`).

**Symptom.** Without cache space and with 3.3M un-compacted rows in the key range of one page, 16 counts ran a node with 1 GiB out of heap.

**Cause.** Each reader copied the sequences and keys of all deferred writes of the page. A key search was likewise bounded by rows, and not by bytes.

**Fix.** A reader applies at most 4,096 writes or 256 KiB of keys at a time, and continues where the furthest reader is. A key search copies at most 8 MiB.

**Cost.** One more pass over the key lengths. Readers may still apply the same slice, because waiting would block query threads.

**Test.** `KeySearchMemoryTest`.
