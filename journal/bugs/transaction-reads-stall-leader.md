# The COMMIT of a batch stalled the log leader

**Found by** an independent model tester (`v4_postgres/batch_commit_stalls_other_tenants`).

**Symptom.** A transaction of 20,000 keyed statements committed after another statement had written 350,000 other keys. The leader was busy for 15 to 28 s and was replaced, and the `COMMIT` failed with 40001.

**Cause.** The leader compared each of the 20,000 reads with all hashes of the other write. Each read also took its own entry in the conflict window, which evicted others and caused false conflicts.

**Fix.** The leader merges a record's reads into at most two sets for each table. That `COMMIT` now succeeds in 0.3 s.

**Test.** `LeaderFairnessTest.manyReadsOfTransactionEvictNoAccess`.
