# A damaged log stream made the shards of other streams unreadable

**Found by** a developer who examined recovery with several log streams, in the simulation.

**Symptom.** The record of stream 1 was damaged. A shard of the intact stream 0, on a node that preferred stream 1, then failed with
`CORRUPT_DATA` too. In a group of more than eight nodes, each shard that moved to such a node would have followed. No row was lost,
but an operator who could not restore the record would have had to drop intact tables.

**Cause.** An owner wrote the new stream into the manifest before its first call to that stream, and a shard leaves a stream only
after closing itself there.

**Fix.** Before each change of stream, the owner sends an empty fetch to the new stream's leader, and leaves the shard where it is
unless that succeeds.

**Cost.** One call for each change of stream.

**Test.** `LogDamageTest.keepsShardOutOfUnreadableStream`, which failed without the fix.
