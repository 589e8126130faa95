# A healthy log leader was replaced in the first seconds of load

**Found by** the runs on 48 machines.

**Symptom.** In 3 of 7 runs the leader changed without a fault, which stalled all writes.

**Cause.** The first lookups in base files blocked all network threads of a node while one of them loaded Zstandard, and heartbeats need those threads.

**Fix.** A node loads the library at its start, and [a follower asks the leader's witnesses](../false-leader-changes.md) before it claims.

**Test.** `WitnessCallTest`, and `LeaseWitnessTest.nodeThatAloneGetsNoResponseClaimsLate`.
