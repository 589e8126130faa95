# ADD COLUMN allocated memory beyond the byte bound

**Found by** the authors, by reading for buffers that input can grow.

**Symptom.** 1,000 columns added to a shard with 2,000 un-compacted rows took over 10 MB, in each shard and again at each replay. No exit was reproduced.

**Cause.** The open chunk stored the NULLs of an added column, and a table edit passes no admission.

**Fix.** A chunk allocates a column at its first value. Until then, that size counts toward the byte bound and takes no memory.

**Cost.** A test for a value in each column that has none yet.

**Test.** `AddedColumnsTest.addedColumnsTakeNoMemoryInOpenChunkUntilTheyHaveValues`.
