# A missing ledger run made its shard hang, and nothing named the file

Found by an independent model tester of the log area. Every query of the table timed out with `UNAVAILABLE`, and
`mergepool_unreadable_shards` was 0.

**Cause.** Every read error of a run became `UNAVAILABLE`, and the log's applier repeated the read without end.

**Fix.** A missing or damaged run that the ledger still names gives `CORRUPT_DATA` with its name. If the log cannot be
applied without it, the shard is released and listed as unreadable, and claimed again after a backoff. Acknowledged writes
stay in the log until the file is restored.

**Cost.** None.

**Test.** `LedgerExpiryTest.namesADamagedRunUntilItIsRestored`. It fails without the fix. For the leader's index,
see `DeduplicationIndexTest.lostProducerRunRefusesNewProducerAndBlocksNoQuery`.
