# A paused attempt changed rows after its fence was evicted

**Found by** a model developer, by reading. It was not reproduced on real processes.

**Symptom.** An attempt was paused while its statement and 256 others on the table ended with `PARTLY_APPLIED`. It then changed rows that
the error had reported as unchanged.

**Cause.** A table keeps its last 256 [fenced requests](attempt-continues-after-name-returns.md).

**Fix.** As [for definitions](evicted-fence-admits-definition.md), a call keeps the lists from its start and obeys them too. If a list has
been replaced entirely since, the call gets `UNAVAILABLE`, and its repeat reads the record again. Owners know only the current list, so a
message of a failed sender that is delayed for that long is still accepted.

**Cost.** That error also hits other requests that last as long on the table.

**Test.** `NameChangeTest.runningAttemptChangesNothingAfterItsFenceIsEvicted`, which fails without the fix.
