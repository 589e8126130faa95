# A refused definition applied after its fence had been evicted

**Found by** a developer, by reading.

**Symptom.** One attempt of `DROP TABLE t` was paused after it had stored its record, and a second one got `NOT_FOUND` during a rename. The name
returned, the catalog refused 64 other definitions of the tenant, and the first attempt dropped the table.

**Cause.** The catalog keeps a tenant's last 64 [fences](abandoned-attempt-applies-after-final-error.md).

**Fix.** A call notes the tenant's fences when it starts. If the oldest of a full list is not among those, the call may have missed its own, and
its definition gets `UNAVAILABLE`. A repeat reads the record again. A statement without a request id has no other attempt, and is not checked.

**Cost.** A definition with a request id must be repeated if the catalog refuses 64 others of its tenant while it runs.

**Test.** `LateAttemptTest.refusedDefinitionIsNotAppliedAfterItsFenceIsEvicted`. It fails without the fix.
