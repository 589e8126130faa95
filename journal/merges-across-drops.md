# Merges that outlive a partition drop

Every table edit fenced the shard's jobs, so a merge of 30 s [never ended](bugs/partition-drops-stop-merges.md) beside a drop every 20 s. All rows of a job precede a
later drop, and the partition column is part of the key, so the drop's tombstone hides the same keys in the outputs as in the inputs.

| Question | Option | Outcome |
|---|---|---|
| A drop during the preparation | Apply it in the install's catch-up | Not built. An edit copies every bitmap and starts a new change log, so the install would have to move to both |
| | Prepare again after the drop's flush | Chosen. The preparation must fit between two drops, or in the leader's pause of 5 s after a burst |
| A drop removes a whole input | Fence the job | Not built. Retention removes the oldest day's files, so the usual drop would still restart the merge |
| | Install with the other inputs | Chosen. The tombstone hides that file's rows in the outputs, and the check of live rows still holds. The job pins the file, so it ends if it has to wait for the pool |
| Tombstones of the outputs | Every later one, and a restart above 256 | Failed in the simulation: beside five drops a second, a merge of three minutes never ended |
| | Those that an input has got, if the output's statistics overlap | Chosen. A delta file gets every tombstone, so without the statistics an unrelated drop would cause a rewrite of each range that the outputs touch |

**Cost.** Dropped rows in a running merge's inputs stay in the bucket until that merge, and the rewrite of its outputs, have ended. An install reads the partition column of the pages that a tombstone
covers in part.

**Limits.** A job that has not started is still planned again after each drop. A preparation, which downloads the outputs, starves if it takes longer than both 5 s and the drops' interval.
Truncations and added columns still restart merges.
