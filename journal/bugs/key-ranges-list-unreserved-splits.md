# A scan of many key ranges listed unreserved splits

**Found by** the authors, by reading for buffers that input can grow.

**Symptom.** Up to 100,000 ranges each had splits in every shard, and a split of a base file had 12 bytes for each column. No exit was reproduced.

**Cause.** The list was built before any worker existed, outside every reservation.

**Fix.** The query reserves each split, empty ones are dropped, and a scanner allocates its arrays at its first read.

**Cost.** One reservation call for each split. Not measured.

**Test.** `KeyRangeMemoryTest`.
