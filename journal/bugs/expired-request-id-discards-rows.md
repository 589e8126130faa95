# A week later, a statement under the same request id reported 250 rows and stored none

Found by an independent model tester of the cross-cutting area. A weekly `INSERT ... SELECT` with a fixed id stored only the
first week's rows.

**Cause.** Its record had been deleted, so it was evaluated anew, but its parts kept their identity, and a ledger's inline
entries never expired.

**Fix.** An evaluation's identity includes the number of retention periods since the group's epoch, so no ledger has it from
an expired record. An expired record counts as absent even before the sweep deletes it, so that a script is not skipped in
random parts. Inline entries expire too, which an ingest needs; see
[version1-producer-never-expires.md](version1-producer-never-expires.md).

A random identity for each evaluation was rejected: the repeat of a statement that 0.2.0 applied without a record would apply
twice.

**Cost.** One object for each group. Records last 24.5 hours, as a margin for clocks. In the first 24.5 hours after an
upgrade, an old id that a ledger of 0.2.0 still has is taken for a repeat, because those entries have no time.

**Test.** The leader's index has since replaced the records. `LedgerExpiryTest.statementWithExpiredIdStoresTheRowsThatItReports` covers it.
