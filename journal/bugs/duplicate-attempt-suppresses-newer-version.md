# The repeat of an INSERT with now() as its version discarded another writer's newer row

Found by an independent model tester of the cross-cutting area. In 16 of 16 rounds, an acknowledged row whose version lay
between the times of two attempts was lost.

**Cause.** The `INSERT` had no record, so its second attempt had a later version. That passed the version filter and removed
the other row, and was then dropped as a duplicate.

**Fix.** Every statement with a request id has a record; see
[client-retry-across-swap-applies-twice.md](client-retry-across-swap-applies-twice.md). All attempts now write the
same version, so a duplicate removes nothing that the original would not.

**Cost.** That of the record.

**Test.** `StatementRecordsTest.overlappingAttemptsWriteOneVersion` holds one attempt before its record. It fails without the
fix, because no record is written; the reproduction on real processes shows the lost row.
