# A merge whose input was damaged on every blob server repeated forever

**Found by** an independent model tester (`v4_pool/damaged_body_is_never_quarantined`).

**Symptom.** One bit of a base file was flipped on the only blob server's disk. After 150 s the job was at attempt 11 without a failure, still held
180,000 intact delta rows, and the tenant's writes stayed refused.

**Cause.** The blob service never sends damaged bytes. Its 503 was that of an outage, which is no failure of a job. After the first MiB of a response it
could only close the connection.

**Fix.** The service answers `ObjectDamaged` once every holder has denied a block twice, with the same body current at both lookups. It remembers the block, and
reads it before the headers of a later response that covers it. A range read reports that as `CORRUPT_DATA`. For other stores, a job whose attempts fail three times
in a row on one input keeps only that input, without a quarantine.

**Rejected.** `CORRUPT_DATA` for every kind of read: `RetryingStore` takes a permanent error for a refusal of the whole store, and would refuse all writes.
A quarantine after failed reads alone: a broken link fails the same first input at each attempt.

**Cost.** While no executor can read from the store, a job is split after each three attempts, and loses its checkpoint.

**Remains.** An unreadable input on another store is retried without end, and takes a slot of its tenant's share meanwhile.

**Test.** `ReplicaTest.reportsDamageAfterFirstChunkOfResponse` and `reportsNoDamageWhileHolderIsDown`, and `JobStepFaultTest.mergesOtherInputsWithoutUnreadableOne`, with its rule's removal.
