# `DROP PARTITION` took time in proportion to the backlog

**Found by:** an independent model tester of field use.

**How it showed:** With 2M un-compacted rows, the first drop took 0.9 s and the 20th 5.4 s, and the table's queries waited as long.

**Cause:** The statement opens the shard again. That replayed every delta file, and tested each row against every partition tombstone.

**Fix:** The tombstones are a range map. The new epoch takes over the closed table's in-memory rows: it shares their values and hash index, copies the bitmaps so that open snapshots keep their rows, and hides the dropped rows in one pass over the partition column. It replays only if another node claimed the shard in between, or a base file is newer than a delta file.

**Failed attempts:** Turning only the visible dropped rows into tombstones failed the model test: a superseded row becomes its key's newest once a merge leaves the later one out. Verification and the version filter now consult the partition tombstones.

**Cost:** The pass is still linear in the backlog: the reproduction's last drops took 0.12 s with 2M rows and 0.07 s with 20,000. If the shard has base files, the backlog's keys are searched in them again in the background, as after any open, and a scan waits for that.

**Test:** `ShardTableModelTest.partitionDropsKeepInMemoryRowsAndOpenSnapshots` compares snapshots from before and after with a model. `PartitionDropTest.readsNoDeltaFileForADrop` shows that nothing is replayed.
