# A TRUNCATE at the start of a partition blocked its table until the partition ended

**Found by:** an independent model tester of the history area.

**How it showed:** Queries on the larger side failed with "A shard of the query was unavailable for 30 s" for 4 of 15 tables.

**Cause:** The owner had stopped serving, and waited for an admitted write to come back from a log that it could no longer reach.
Placement releases only serving shards, and the release on isolation covered only a replay.

**Fix:** An isolated node releases every shard that it owns and does not serve. The truncation is then not applied, and its repeat
reaches the new owner.

**Cost:** None known.

**Test:** A truncation is now a log entry, for which no owner stops serving. `IsolatedNodeTest.appliesTruncationOnConnectedNodeAfterIsolatedOwnerHasReleased`
covers that case in simulation.
