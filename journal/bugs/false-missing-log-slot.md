# A leader reported "Log slot is missing" for an intact log

**Found by** the developers, in two runs under overload.

**Symptom.** The leader logged that error and paused all replays for 0.5 s. No row was lost.

**Cause.** It reads ahead for a silent owner. If that owner is only slow and reports a flush meanwhile, the slot is trimmed during the read.
A replaced leader can meet its successor's trimming in the same way.

**Fix.** A slot below the record's `start_slot` is ignored. For any other, the leader rewrites its record with `If-Match` before it reports,
which ends the term of a replaced one. This matters more now that a report makes shards unreadable.

**Cost.** One PUT for each report.

**Test.** `LogDamageTest.reportsNoDamageForSlotThatIsTrimmedWhileItIsReadAhead`. The simulation fails on any `CORRUPT_DATA` that names an
intact object.
