# Retention removed rows that were written after it was turned off

Found by an independent model tester of the DML area.

**Symptom.** 100 rows that were backfilled after `retention_days = 0` had returned were gone, in 2 of 13 rounds.

**Cause.** A check read the setting, scanned the shard and then dropped everything acknowledged by then. The change of the
setting did not wait for it.

**Fix.** A drop is registered in `RunningOperations` and then checks the setting again. A change of the setting returns once
every node has read it and ended its drops under another setting. A shard is now also checked when the setting changes and
returns to its old value within one pass.

**Cost.** The statement needs every node with a lease, as other ALTER TABLE statements do. On two nodes with a store latency
of 60 ms, the median of 15 rose from 311 to 441 ms.

**Test.** In 0.4.0 the drop names the version of its setting, and the log's leader ignores it under another one.
`PartitionDropTest.retentionDropSparesRowsWrittenAfterItsSettingWasRemoved` fails without that check, and the simulation's statement seeds race both edits.
