# The repeat of a large UPDATE wrote a new now() for each attempt

Found by an independent model tester of the DML area. One statement on 2M rows of one shard wrote six values of `now()`.

**Cause.** A statement for one shard had no record, on the assumption that the shard applies it at once. A large one has
parts, and each attempt continued with its own time.

**Fix.** Every statement with a request id has a record; see
[client-retry-across-swap-applies-twice.md](client-retry-across-swap-applies-twice.md).

**Cost.** That of the record.

**Test.** `UpdateExecutionTest.repeatOfAnInterruptedUpdateKeepsItsTime`. It fails if the statement has no stored record.
