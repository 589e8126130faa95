# After an upgrade on a full store, version records exhausted the reserve

**Found by** a tester of the [version records](rolled-back-manifest-is-undetected.md), before their release.

**Symptom.** A full 0.2.0 bucket with 2,500 shards was upgraded. Only 1,829 records were created, and queries and `DROP TABLE` hung.
After 3 minutes the leader was repeating 15,541 store requests.

**Cause.** A claim took effect only with its record, which a bucket of 0.2.0 lacks. The new records took all of the reserve that
new objects may use. The leader also started another check of each silent shard every 5 s, although the previous one had not ended.

**Fix.** The PUT that creates a record is padded beyond 4 KiB, so a full blob service refuses it. After a refusal the swap takes
effect without a record, and the next swap tries again. Each shard has at most one check in flight.

**Rejected.** Accepting the refusal without the padding: the records would still take the space of fences, slots and drop markers.

**Cost.** A record has 4 KiB more until the shard's next swap. A rollback of a manifest without a record is not detected, as in 0.2.0,
so [a flush or truncation](rollback-in-full-store-is-undetected.md) creates it without the padding.

**Test.** `FullStoreTest.servesAndDropsShardWithoutVersionRecordAndLeavesReserveUnused`, `createsVersionRecordOnceStoreHasSpace` and
`LogDamageTest.checksManifestOfSilentShardOnceAtATime`. They fail without the fix.
