# Small first writes to wide shards ended a node

**Found by** an independent model tester (`v4_limits/first_write_to_wide_shards_ends_node`).

**Symptom.** Five ingests of 48 KB into empty tables of 1,000 columns and 4,096 shards were acknowledged, and a node with 2 GiB ran out of heap.

**Cause.** The first row of an empty shard allocates 192 bytes a column. The backlog counted that afterwards, but credit, room, grants and the replay priced only rows. A replay also published rows after it had found that they do not fit.

**Fix.** All four include the first chunk. An empty shard whose credit cannot cover it gets none, and its room prices each row as a chunk. A write above its share may start chunks up to 60% of the heap capacity; one that needs more gets `OUT_OF_RANGE`. Replayed rows that do not fit go only to the flusher. A grant keeps its size, because `ADD COLUMN` could change the estimate between its reservation and its release.

**Cost.** Such first writes need a grant, which takes a round trip to the owner. Not measured.

**Test.** `FirstChunkAdmissionTest` and `BacklogTest.limitsChunksOfOversizedWriteByHeap`.
