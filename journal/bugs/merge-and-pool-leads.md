# Leads in merges and the pool

**Found by:** a lead from an independent model tester, who read the code; it was not run on processes.

**How it showed:** Seven leads were confirmed by reading, and each got a test.

| Fault | Fix | Test |
|---|---|---|
| Base files joined a delta merge by rows, so 1 GB of large rows could enter a job that is not preempted | They join up to half a range in bytes | `MergePolicyTest.addsOnlySmallBaseFilesToDeltaMerge` |
| Each refusal of a new job restarted the timer of the deferred ones | A running backoff stays | `PoolJobQueueTest.retriesDeferredJobWhileNewJobsAreRefusedFrequently` |
| A drain by the scheduler had no timeout | It takes the path of SIGTERM | `ExecutorWorkerTest.reportsSchedulersDrainWhileMergeDoesNotStop` |
| The 2 GiB limit of a chunk was checked only at a load, so on a large heap a shard with large rows became unreadable | Its writes are refused from 768 MiB of such rows | `BacklogIsolationTest.refusesLargeRowsWhileShardCanStillBeLoaded` |
| A cursor kept reading a damaged key index page after another had discarded the index | It rebuilds the page | `ShardTableTest.rebuildsOpenIndexPageAfterAnotherCursorDiscardsTheIndex` |
| A delta file of only dropped rows stayed, and counted as backlog, while the pool was down | `DROP PARTITION` removes it, after decoding its keys | `PartitionDropTest.deletesDeltaFilesOfOnlyDroppedRowsWithoutAMerge` |
| A base file that was truncated while open failed with `INVALID_ARGUMENT` | It fails with `CORRUPT_DATA`, like other damage | `BlockCacheTest.reportsTruncatedObjectAsCorrupt` |

**Cost:** One shard holds at most 768 MiB of large rows through a pool outage, whatever the heap. A drop takes time in proportion to the rows of the delta files that it removes; queries do not wait for that.

**No bug:** A tenant's `target_sequences` are already limited to the committed sequence.

**Not reproduced or changed:** Large values under one key prefix can make pages far above 1 MiB, because a window's pages have equal row counts. The size of a grant has [its own entry](partition-groups-of-large-rows.md).
