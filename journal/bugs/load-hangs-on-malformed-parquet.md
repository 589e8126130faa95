# `load` hung on a Parquet page that exceeds its column chunk

**Found by:** an independent model tester.

**How it showed:** `nation.dict-malformed.parquet` of apache/parquet-testing never finished loading.

**Cause:** The footer understates a chunk's size. At the chunk's end, Hardwood reads 0 bytes in an infinite loop.

**Fix:** `ForeignInputFile` fails a read of 0 bytes, with the offset in its message.

**Cost:** Such a file is refused, although pyarrow reads this one.

**Test:** `ParquetSourceTest.rejectsPageThatExceedsColumnChunk`. `readsFileWithZeroLengthColumnChunks` checks that empty row groups still load.
