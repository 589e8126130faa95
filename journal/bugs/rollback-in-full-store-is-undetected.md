# A manifest's rollback was not detected while a full store refused its version record

**Found by** the developer who [kept new records out of the reserve](full-store-upgrade-needs-version-records.md).

**Symptom.** In the simulation, a shard without a record flushed a row into a full store, whose reserve takes a small delta file. Its
manifest was then rolled back, and the next claim did not report that.

**Cause.** Every new record was padded so that a full store refuses it, also when the swap had moved rows out of the log.

**Fix.** A swap that flushes rows or removes files creates the record without padding. Claims and releases, which had exhausted the
reserve, still take none of it.

**Rejected.** A flush that waits for the record: `TRUNCATE` flushes first, so it would stop working in a full store.

**Remains.** A manifest has no record from an upgrade on a full store until its first such swap, or any swap once there is space. It has none either if the
reserve is exhausted. Refusing the swap would stop queries and drops. From the shard's first flush in format version 5 on, the log's
[count of its changes](../log-continuity.md) proves such a rollback.

**Cost.** One small object of the reserve for each shard that has just stored a delta file there, or frees a file.

**Test.** `FullStoreTest.reportsRollbackOfFlushOrTruncationInFullStore`, which fails without the fix, and one rule removal.
