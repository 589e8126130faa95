# A graceful move left a shard unreadable for seconds

**Found by** a developer, with the promise check at the backlog bound.

**Symptom.** While a group balanced its shards, without a fault, one table answered no query for 4.2 s. The limit is 2 s.

**Cause.** A releasing owner stopped fetching before its last flush, so the leader never learned of that flush. It then read every slot from the
shard's last batch to the present for the next owner: up to 2,000 slots without a row of that shard. It also always read the oldest missing slot of
any shard first, so a replay of a few recent slots waited for all longer ones, and for reads on behalf of shards that had no owner.

**Fix.** After its last flush, a release sends the leader one more position. That position stops before batches that the release discarded while they
waited for the ledger.

**Rejected.** Storing the position in the manifest would also survive a change of leader, but would let a manifest name slots that hold nothing of its
shard, and so make it depend on them after damage to the log. Always serving the shortest replay first reads the same slots once for each shard
of a takeover. Giving every second read to a short replay was written but not kept, because its test did not force the order. A short replay
that does need the store therefore still waits for longer ones.

**Cost.** One call for each release. If the leader changes
during the move, the new one may still read the slots.

**Test.** `LogReplayTest`, and `RequestLedgerTest.nextOwnerReplaysBatchWhoseLedgerLookupOutlastsRelease`. `scripted-rules.toml` has a removal for each.
