# Draining a node with slow uploads stopped all queries of its tables

**Found by** an independent model tester of client histories (`v4_history/drain_of_slow_node_stops_queries`).

**Symptom.** With a node's connections to the store limited to 16 KiB/s, `node drain` did not return, and no query was answered for 47 s.

**Cause.** A release stops answering and then waits for its flush, which it cancelled only if the store had refused a write.

**Fix.** It cancels the flush after 3 s, whatever the cause. A shard that is released during its replay may have to be flushed before any node can load it, so
that flush is cancelled only on a node with [slow uploads](../upload-health.md). Such a node now also gives up its shards without a drain.

**Test.** `SlowUploadTest.releaseLeavesRowsInLogIfFlushStalls` and `SlowUploadMemberTest`.
