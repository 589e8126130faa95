# A table that was truncated every few seconds never had a file deleted

**Found by:** an independent model tester of the merge area.

**How it showed:** With a `TRUNCATE` every 5 s, all 25 truncated files were still in the bucket after 120 s.

**Cause:** Each `TRUNCATE` starts an epoch. Its new collector waited 5 s for the first sweep and 8 s for the pins of earlier owners, and the next statement discarded it.

**Fix:** When a node claims the epoch directly after its own, `ShardCollectors` passes the collector on, with its candidates and timers. The node knows what the ended epoch pins: the files of its open snapshots, and those of its attempts until their leases have run out. Only files from before the collector's first epoch wait for unknown owners. This also covers `DROP PARTITION` and `ADD COLUMN`.

**Cost:** A released shard's collector stays in memory for a minute. A shard that moves between nodes every few seconds still collects nothing until it rests.

**Test:** `PartitionDropTest.deletesFilesWhileTruncationsRepeat` and `keepsInputsOfAttemptThroughTruncation`. The simulation has a removal for each of the two kinds of pin. The reproduction passes, with only the last of 25 files left.
