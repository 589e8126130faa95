# An ingest that waited for the log kept an unreserved copy of its rows

**Found by** the model that added the leader's flow control, with 60 writers of 4, 20 and 50 MB on four nodes with heaps of 1 GiB.

**Symptom.** Nodes that did not lead exited with `OutOfMemoryError`. One heap dump had 234 MB of received batches, 231 MB of their concatenations and 203 MB of encoded records.

**Cause.** A change set replaced its batches by their concatenation, under the same reservation. An ingest keeps the batches for another attempt, so both stayed until the write was answered.

**Fix.** The change set keeps the batches. The concatenation is reserved while it is encoded, and is garbage afterwards.

**Cost.** A record that is built again is concatenated again.

**Test.** `RecordChangeSetTest.retainsNoUnreservedCopyOfItsBatches`.
