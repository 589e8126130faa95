# On a full store, a DELETE that matched no row of a wide table blocked its log stream

Found by an independent model tester.

**Symptom.** Three nodes, a full blob server, and a table of 800 `VARCHAR` columns in 12 shards. After one `DELETE FROM wide WHERE n = -1`,
the log leader ended its term every 4 to 7 s. A `TRUNCATE` of another table timed out, and so did the next query on that table. No row was
lost.

**Cause.** An entry without rows carried an empty batch, of 3 bytes for each text column. `SlotPipeline` sealed a slot only after
it had reached 3 KiB, so two entries of 2.4 KB shared a slot above the 4 KiB that a full store accepts. The refusal ended the term, and the
owners sent the same entries to the next leader. The size was also checked only once per request, and an owner resends all of a shard's
pending entries in one.

**Fix.** An entry without rows has no batch, which no reader decoded. The size is checked after each entry.

**Rejected.** Only sealing before an entry would exceed the limit: each shard of a wide table would take a slot of the reserve.

**Cost.** None.

**Tests.** `FullStoreTest.storesEntriesWithoutRowsInControlObjects` and `splitsResentEntriesOfOneShardIntoControlObjects`.
