# An object whose reads keep failing blocks its stream or shard

**State:** fixed for a log slot, open for a version record.

**Found by** a tester of the slot copies and version records, before their release.

**Symptom.** One bit of the last slot was flipped on the only blob server's disk. The node stayed unready although the copy was
intact. With the same damage in a version record, its shard is never claimed.

**Cause.** The blob service verifies checksums and answers 503, and `RetryingStore` repeats such a read without a limit.

**Fix.** The leader also reads the copy once a slot's read has had no result for 1 s.

**Open.** The same 503 also means that the servers with intact replicas are down. Replacing the record after failed reads would
therefore accept a rolled-back manifest during an outage. No row is lost: `/health` names the record, and the shard is claimed once
an operator has deleted it ([operations](../docs/operations.md)).

**Test.** `LogDamageTest.recoversSlotWhoseReadsKeepFailing`. `claimsShardWhoseVersionRecordReadsKeepFailing` is an expected failure.
