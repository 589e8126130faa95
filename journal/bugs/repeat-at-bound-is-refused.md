# The repeat of an acknowledged batch was refused at the backlog bound

Found by an independent model tester, with the promise check. Once in two runs with faults, while shards moved to a restarted
log leader, a repeat got `RETRY_LATER` 43 ms after its acknowledgement. Nothing was lost. 1,094 immediate repeats without a
fault had no refusal.

**Cause.** The leader acknowledges a direct append before the owner has fetched it. At the bound the repeat has no credit and
goes to the owner, whose ledger lacked the batch. The test forces that order and gets the same refusal; the one run on real
nodes left no proof that it had this cause.

**Fix.** Before an owner answers a write with `RETRY_LATER`, it fetches all acknowledged entries, as for a read, and looks
the request up again.

**Cost.** Each refusal waits for one fetch, which concurrent refusals share, and so for the stream to have a leader.

**Test.** `RequestLedgerTest.acknowledgesRepeatOfUnfetchedDirectAppendAtBacklogBound`. It fails without the fix.
