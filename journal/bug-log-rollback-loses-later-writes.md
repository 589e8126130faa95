# A rollback of the bucket under a running node loses later writes

Found by an independent model tester. Partly fixed.

**Symptom.** A blob service was recovered from a lagging Raft log while a storage node ran. The node then acknowledged 20 writes, and had 15 or 16 of them after a restart.

**Cause.** A pending flush stored a manifest whose `next_slot` was beyond the end of the recovered log. The next leader used the lower slot numbers again, and no owner replays those.

**Fix.** The procedure stops the storage nodes first. Owner appends now carry `next_slot`, as fetches do. While the highest such value is beyond the open slot, the leader declines the shard's direct appends and, after confirming its term, fails its owner appends with `CORRUPT_DATA`. An intact log cannot cause that error, because all slots below an owner's position were committed. In three runs on real processes, the first write after the recovery failed with it.

**Open.** A new leader accepts direct appends for a silent owner before it knows the position. Those below the position are lost, without an error if the log passes it before the owner calls. Reading the manifest first would delay writes in each ordinary failover, and would miss a flush that lands later, so it was not implemented.

**Cost.** One integer in each owner append, and one map lookup for each fetched position.

**Test.** `LogRollbackTest`, with an `@ExpectedFailure` for the open case.
