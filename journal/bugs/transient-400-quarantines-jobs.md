# Throttling with status 400 quarantined merges and failed queries

**Found by** an independent model tester, with a proxy in front of the store. Amazon S3 itself was not run.

**Symptom.** After 30 s in which half of the requests got 400 `ThrottlingException`, as S3 answers at the KMS quota, jobs stayed
quarantined. During the fault, queries failed with `INVALID_ARGUMENT`.

**Cause.** Every unlisted status from 300 to 499 counted as permanent, and only 429, `SlowDown` and 503 as throttling.

**Fix.** The SDK's `isThrottlingException` decides what is throttling. 307, `TokenRefreshRequired` and a 400 without an error code,
which is how HEAD reports an expired token, are transient. A lasting refusal, such as 403 or a missing bucket, still reaches a
query that reads the bucket with its own code.

**Cost.** A HEAD that is really invalid is repeated for 10 s.

**Test.** `S3ObjectStoreTest.retriesTransientErrorsWithStatusBelow500`. It failed while a 400 on HEAD still counted as permanent.
