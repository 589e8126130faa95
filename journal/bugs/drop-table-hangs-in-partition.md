# A DROP TABLE at the start of a partition waited until the partition ended

**Found by:** an independent model tester of the history area.

**How it showed:** Every repeat failed with "still being dropped after 30 s", for 7 of 16 tables.

**Cause:** The node that was cut off claimed the manifest and waited to close the shard in a log that it could not reach. Its
lease stayed valid, so no other node could take the claim.

**Fix:** That wait fails once the node is isolated, and the node then clears its claim.

**Cost:** One more manifest write in that case.

**Test:** `IsolatedNodeTest.leavesDropToConnectedNode`, in simulation. It fails without the fix. The reproduction passes.
