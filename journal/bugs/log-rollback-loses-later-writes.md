# A rollback of the bucket under a running node loses later writes

Found by an independent model tester.

**Symptom.** A blob service was recovered from a lagging Raft log while a storage node ran. The node then acknowledged 20 writes, and had 15 or 16 of them after a restart.

**Cause.** A pending flush stored a manifest whose `next_slot` was beyond the end of the recovered log. The next leader used the lower slot numbers again, and no owner replays those.

**Fix.** The procedure stops the storage nodes first. Owner appends now carry `next_slot`, as fetches do. While the highest such value is beyond the open slot, the leader declines the shard's direct appends and, after confirming its term, fails its owner appends with `CORRUPT_DATA`. An intact log cannot cause that error, because all slots below an owner's position were committed. In three runs on real processes, the first write after the recovery failed with it.

**A new leader** at first accepted writes for a silent owner before it knew the position. It now asks every member for its shards' positions and its catalog version while it waits for the previous lease, and reads the manifest of a shard that nobody has reported before that shard's first write. The manifest alone would miss a flush that lands later, and the members alone would miss a dead owner.

**A paused owner** answers no leader, so writes below its position are acknowledged. It used to skip them. Its position now [names its history](../log-continuity.md), and the leader refuses it. The owner then releases the shard without a flush, and the next claim replays the new writes. If it has flushed first, the shard fails with `CORRUPT_DATA`, and the log keeps those writes.

**Cost.** One integer in each owner append, and one map lookup for each fetched position. For each change of leader: one call to each member, and one manifest read before the first write to each shard of a dead owner.

**Test.** `LogRollbackTest`. For the paused owner, `pausedOwnerReloadsInsteadOfSkippingWrites` and `failsShardWhoseManifestWouldSkipWrites`.
