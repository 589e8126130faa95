# A store outage during bulk ingest exhausted direct memory

**Found by** an independent model tester of the log area.

**Symptom.** With 240 MB of batches in flight and the store stopped, an owner gained 80 to 170 MB a second and halted.

**Cause.** Each refusal by the leader made the next tick send all pending entries again, while earlier copies were still queued in gRPC.

**Fix.** After a failure, a shard waits until none of its appends is in flight. It then repeats only the first, after a delay in proportion
to its size, and sends the rest when that has succeeded. So the transport holds at most one copy of an entry.

**Cost.** After a change of leader, entries beyond a shard's first 4 MiB wait for one more commit.

**Test.** `GroupLogTest.holdsAtMostOneCopyOfEachRecordInFlightDuringStoreOutage` checks the bytes in flight after every event.
