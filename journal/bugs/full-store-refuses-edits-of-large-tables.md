# A full store refused TRUNCATE of a table with many shards or columns

**Found by:** the author of the catalog in the log, by calculation. It was never released.

**How it showed:** From about 50 shards or 150 columns, `TRUNCATE`, `DROP PARTITION` and a change of retention failed with `UNAVAILABLE` on a full store.

**Cause:** A full store accepts slots of up to 4 KiB. An edit's slot had one section for each shard, and the table's whole definition.

**Fix:** `SlotCodec` stores the equal sections of consecutive shards as one range. A catalog change that leaves the columns as they are omits them.

**Rejected:** Spreading the sections over several slots, because the edit would no longer be atomic. Compressing the slot, because its size would still grow with the shard count.

The files of a dropped partition then [still stayed](partition-drop-frees-no-space.md).

**Test:** `FullStoreTest.dropsPartitionsOfTableWithManyShardsAndColumns`, with 4,096 shards.
