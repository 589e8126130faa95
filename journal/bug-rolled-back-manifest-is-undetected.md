# A manifest that alone is rolled back is not detected (open)

**Found by** the developer who added the [check for a backup that is mixed with later objects](bug-restore-over-newer-bucket.md).

**Symptom.** In the simulation, a node flushed two rows one after the other, and was killed 40 s later. Its shard's manifest was then
replaced by the version from before the second flush. The next owner returned one of the two rows without an error. It takes a store
or operator that restores an earlier version of that one object.

**Cause.** The earlier manifest is valid, and it is the only list of the shard's files. The check at a node's start compares the
stream's record with its slots, and neither has changed.

**Why it is open.** No fix was attempted. An unlisted file proves nothing, because a failed flush or a fenced merge leaves one too.
An open would have to compare the manifest with the flush position that the log has recorded, which is a new rule of the protocol
and needs a fault in the simulation. Restore a [whole backup into an empty bucket](../docs/operations.md#backup-and-restore), not
single manifests.

**Test.** `LogDamageTest.reportsRolledBackManifest`, marked as an expected failure.
