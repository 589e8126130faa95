# The 25 hours after an upgrade never ended on a table without other writes

Found by an independent model tester of the operations area. 100 hours after an upgrade from 0.1.0, a nightly batch was still
acknowledged and dropped.

**Cause.** Only a flush started and ended the retention, and a dropped batch causes no flush.

**Fix.** The retention starts when the shard is opened. A shard whose ledger can expire, and that has not flushed for an
hour, logs and flushes an empty batch. That also stores the ledger's clock, which a restart used to set back to the last
flush.

Comparing with the clock at each lookup was rejected. The next owner's clock is earlier, so its replay could drop a batch
that was acknowledged. A checkpoint that bypasses the log is wrong too: a replay would then apply the duplicates that were
dropped before it.

**Cost.** One log entry and one manifest swap an hour for each quiet shard, until its ledger is empty.

**Test.** `LedgerExpiryTest` and `LedgerStatesTest`. The former fails without the fix.
