# The repeat of an acknowledged batch was refused at the backlog bound (open)

**Found by:** an independent model tester, with the promise check.

**How it showed:** Once in two runs with faults, while shards moved to a restarted log leader, a repeat got `RETRY_LATER` 43 ms after its acknowledgement. Nothing was lost.

**Cause:** Suspected, by reading: the leader acknowledges a direct append before the owner has received it, so the owner's ledger lacks the batch and `ShardWriter.admitWrite` refuses it.

**Fix:** None yet. The owner could wait for the acknowledged writes and look the request up again before it refuses.

**Cost:** None.

**Test:** None. 1,094 immediate repeats without a fault had no refusal.
