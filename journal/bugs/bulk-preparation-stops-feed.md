# The preparation of a bulk commit stopped a feed

**Found by** the authors, and on real processes by a model tester. It came with the [grants of commit records](../bulk-admission.md), after 0.4.0.

**Symptom.** While a write above 64 MiB committed, other writes to its shards waited: for 13.8 s with 1,024 shards and a version column. After 30 s they failed.

**Cause.** A grant was valid only up to the shard's next entry, so the leader held back all rows until the last owner had granted the record.

**Fix.** The owner suspends its flushes instead, so later rows make no step invalid. They stay in the log, and the next epoch [replays them](../bulk-overlap.md) over the new files.

**Test.** `BulkFeedDelayTest` and `BulkOverlapTest`.
