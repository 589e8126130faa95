# A leader with a negative monotonic clock never trimmed the edit of a shard without an owner

**Found by** the simulation, in two of 72,500 seeds: 304185 and 353463 at `b8cd3657`, with `NO_LEAKED_OBJECT`.

**Symptom.** A table edit was logged for a shard that had been dropped. The stream's slots from that edit on, and the index objects and archives that only a later checkpoint frees, stayed for the rest of the term.

**Cause.** A `StreamShard` that a table edit created kept 0 in `lastFetchNanos` and `lastCreditNanos`, which was meant as "long ago". The origin of a monotonic clock is arbitrary, and the simulation draws it.
With a negative clock, 0 is in the future, so the leader neither read the shard's manifest nor archived its sections. On Linux the clock counts from boot, so real nodes were not affected.

**Fix.** Both fields start a year before the leader's current time, which is the behaviour that a positive clock gave. A review of the other timestamp fields without an initializer found no second case in code that takes its clock as a parameter.

**Cost.** None.

**Test.** Both tests of `ClockOriginTest`, for each sign of the clock. The negative cases fail without the fix.
