# A manifest that alone was rolled back was not detected

**Found by** the developer who added the [check for a backup that is mixed with later objects](restore-over-newer-bucket.md).

**Symptom.** In the simulation, a node flushed two rows one after the other, and was killed 40 s later. Its shard's manifest was then
replaced by the version from before the second flush. The next owner returned one of the two rows without an error.

**Cause.** The earlier manifest is valid, and it was the only list of the shard's files.

**Fix.** Each swap is followed by a write of the shard's version record, and takes effect only then. A claim that finds an older
manifest fails with `CORRUPT_DATA` and writes nothing, so restoring the manifest is enough. An owner that is still running replaces
a rolled-back or missing manifest with its next swap; before, its node exited. A shard of an earlier release gets its record at its
first claim.

**A rollback of both objects** is proved by the log, which [counts the shard's changes](../log-continuity.md). A comparison with the log's
flush position was rejected at first, because it missed truncations and changes of stream. Truncations are now logged and counted, and
streams are fixed. The check comes after the claim has written the manifest, so restoring the later manifest may not be enough. No file
is deleted. A manifest from before format version 5 has no count.

**Cost.** One more PUT after each swap, so a claim, release, flush or install takes one store latency longer. A claim needs one more
GET, in parallel. One more small object remains for each dropped shard.

**Test.** `LogDamageTest.reportsRolledBackManifest`, no longer an expected failure, and the six tests after it. The simulation rolls
manifests back at random, and five rules have a removal. For both objects, `reportsManifestThatIsRolledBackWithItsVersionRecord` and the three after it.
