# A burst of CREATE TABLE delayed a takeover by a minute

Found by an independent model tester of the isolation area.

**Symptom.** With 400 statements queued on a node, another tenant's shards stayed unavailable for 66 s after a kill. Without
a fault, another tenant's CREATE TABLE took 43 s.

**Cause.** All catalog updates of a node formed one queue, which kept those whose callers had timed out.

**Fix.** `UpdateQueue` runs the updates of membership and of the operator first, and then the tenants' in turns. An update is
cancelled at its timeout.

**Cost.** None measured.

**Test.** `CatalogTest.appliesControlUpdatesFirstThenTenantsInTurnsAndSkipsCancelledOnes`. It fails when the fix is disabled.
