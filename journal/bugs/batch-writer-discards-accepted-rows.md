# One oversized value made `BatchWriter` drop a batch and then report success

**Found by:** an independent model tester of the clients area.

**How it showed:** A producer that skipped each refused row stored 14,999 of 24,999 accepted rows, and `close()` returned normally.

**Cause:** The writer did not check sizes or the key of a tombstone. When the node refused the batch, it discarded it and threw from the call for an unrelated row.

**Fix:** The writer fetches the primary key and checks each row against `ValueLimits`, which the node shares. After any final error of a batch, such as a tombstone without its version column, every later call throws with the batch's row count.

**Cost:** One more request when a writer is created. A caller that continued after a final error must create a new writer.

**Test:** `BatchWriterTest`: `refusesOnlyTheRowThatTheNodeWouldRefuse`, `appliesKeyLimitToKeyColumn` and `throwsFromEveryCallAfterFinalErrorOfBatch`. They fail without the fix. `RowRemovalTest` expected `close` to succeed after a failed `flush`, and now expects it to throw.
