# With 4,096 shards on a node, a pool outage refused writes at 1% of the row bound

**Found by:** an independent model tester of the pool.

**How it showed:** With merges paused, writes were refused at 210,000 of 20M rows, with 8,188 of 8,192 files.

**Cause:** A shard's first delta file went into a queued job, and a flush never replaced a job's input. So each shard kept two files, and both counted.

**Fix:** A shard's first delta file is not counted. Near the file bound, a flush also copies the inputs of a job that has had no attempt, and the job gets the new file and keeps its position in the queue. An attempt that begins during that flush leaves those inputs out, or is refused if no delta file remains.

**Failed attempts:** Copying only from half of the bound on failed the test: all shards flushed at once and passed the bound, and no flush follows a refusal. It now also starts when one more file for each shard would reach the bound.

**Cost:** `mergepool_backlog_files` is lower by one for each shard with delta files. Near the bound each flush copies up to 32 MiB.

**Test:** `BacklogIsolationTest.admitsWritesThroughPoolOutageWithMoreShardsThanTheFileBound` and `withdrawsJobWhoseInputsAFlushIsReplacing`.
