# A graceful move left a shard unreadable for seconds

**Found by** an independent model tester.

**Symptom.** While a group balanced its shards, without a fault, one table answered no query for 4.2 s. The limit is 2 s.

**Cause.** A releasing owner stopped fetching before its last flush, so the leader never learned of that flush. It then read every slot from the
shard's last batch to the present for the next owner: up to 2,000 slots without a row of that shard.

**Fix.** After its last flush, a release sends the leader one more position. That position stops before batches that the release discarded while they
waited for the ledger.

On real processes, one of two nodes was drained while one table filled the log and two others were rarely written. A proxy delayed slot reads by
80 to 100 ms, and the machine was overloaded. The longest query gap of three runs was 3.4, 4.4 and 5.1 s before the fix, and 0.9, 1.4 and 1.5 s with it.

**Not changed.** SIGTERM of the log leader gave gaps of 2.1 to 3.2 s before and 1.8 to 6.0 s after, under a higher machine load; the limit for that fault is
15 s. A new leader knows positions only from the last checkpoint, so it may still read the slots.

**Rejected.** Storing the position in the manifest would also survive a change of leader, but would let a manifest name slots that hold nothing of its
shard, and so make it depend on them after damage to the log. Serving short replays before long ones was not needed for the drain.

**Cost.** One call for each release.

**Test.** `LogReplayTest`, and `RequestLedgerTest.nextOwnerReplaysBatchWhoseLedgerLookupOutlastsRelease`. `scripted-rules.toml` has a removal for each.
