# Merges of two large batches exceeded an executor's heap

**Found by:** an independent model tester of the merge area.

**How it showed:** Two concurrent merges, each of one ingest of 8,000,000 keys, ended the executor and its replacement with `OutOfMemoryError`.

**Cause:** One write is one block of a delta file, and a sorted run took whole blocks, so its limit of 250,000 rows did not apply.

**Fix:** `BlockDivider` divides any block of over 65,536 rows; see [the related bug](add-column-exhausts-heap.md).

**Other attempts and options:** Dividing batches before they are logged was rejected, because stored files would still end executors.

**Cost:** Such a block is decoded and encoded once more. Not measured.

**Test:** `LargeBlockTest.readsBlocksOfBoundedSize`. The reproduction passes.
