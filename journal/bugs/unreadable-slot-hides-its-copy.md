# An object whose reads kept failing blocked its stream, its shard or the pool

**Found by** a tester of the slot copies and version records, before their release.

**Symptom.** One bit of the last slot was flipped on the only blob server's disk. The node stayed unready although the copy was
intact. With the same damage in a version record, its shard was never claimed. By reading, the same held for the scheduler's lease.

**Cause.** The blob service verifies checksums and answers 503, and `RetryingStore` repeats such a read without a limit.

**Fix.** The leader also reads the copy once a slot's read has had no result for 1 s. After three failed reads of a version record,
a node asks for its size and checksum with HEAD, which needs no body. If they are those of the record that the manifest or catalog implies,
that is its content, and the next write replaces it. A scheduler's lease whose reads fail counts as
[damaged](damaged-scheduler-lease-stops-pool.md), and is replaced once its ETag has not changed for 10 s.

**Rejected.** Replacing a record after failed reads alone. The same 503 also means that the servers with intact replicas are down, so that
would accept a rolled-back manifest during an outage.

**A crash between the two writes** left an unreadable record that differed from its manifest, and blocked the shard. A manifest now stores the record that its
swap found, and a claim accepts that checksum too (`DamagedShardTest.claimsShardWhoseUnreadableVersionRecordPrecedesItsManifest`). That costs about 50 bytes of each manifest.
The catalog's record may likewise name the previous version (`CatalogTest.updatesCatalogThatIsAheadOfItsUnreadableVersionRecord`).

**Remains.** Any other unreadable record proves a rollback, unless an earlier release crashed in that way. It blocks the shard until an operator restores the manifest, drops the table or
[deletes the record](../../docs/recovery.md#lost-objects). The checksum of such an object has 65,536 values, so one rollback in 32,768 would pass while the record is unreadable.

**Cost.** A HEAD after each failed read from the third on. A standby scheduler reads the lease once more every 2 s.

**Test.** `LogDamageTest.recoversSlotWhoseReadsKeepFailing`, `claimsShardWhoseVersionRecordReadsKeepFailing`, which was an expected failure,
and `LeaderElectionTest.replacesLeaseWhoseReadsKeepFailing`. Each fails with its fix reverted. One rule has a removal.
