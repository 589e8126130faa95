# A read that the store refused reached queries with the store's own code

**Found by** a developer, from what an [earlier fix](transient-400-quarantines-jobs.md) had left, by reading the code.

**Symptom.** While the store answered 403, a query that missed the cache failed with `PERMISSION_DENIED`, which tells a tenant to
correct its token. `NoSuchBucket` or a lasting 400 became `CORRUPT_DATA` for an intact file. If a visibility page was being resolved,
that page was given up, and its queries kept failing until the shard was opened again.

**Cause.** The store's status was mapped to the codes of a tenant's own mistakes. The cache takes `INVALID_ARGUMENT` for a
truncated object.

**Fix.** On a storage node, a refused read fails with `UNAVAILABLE` and the store's message, still at once. Only a missing object
and a range outside its object keep their codes. An executor keeps the store's code, by which it decides whether a job has failed.

**Test.** `S3ObjectStoreTest.reportsRefusedReadOfQueryAsUnavailable`, which fails without the conversion. It was not shown on real processes.
