# A lost visibility checkpoint of a fully merged shard was never replaced

**Found by:** an independent model tester of the merge path.

**How it showed:** `table verify` kept reporting the missing object. Answers were right.

**Cause:** A checkpoint was due only for a shard with two runs.

**Fix:** One is also due whenever the manifest names a checkpoint that the owner could not read.

**Cost:** One more upload after such a loss.

**Test:** `DerivedDataTest.replacesAnUnreadableCheckpointOfAShardWithOneRun`, which fails without the fix.
