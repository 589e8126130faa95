# A node used the log of another group at its leader's address

**Found by** an independent model tester of the log area.

**Symptom.** After a power loss, the leader of group b listened at the address of group a's dead leader. Group a attached its shards to b's
stream: `count(*)` was 1 of 1,001, acknowledged writes were lost, and some tables never opened again.

**Cause.** A call carried no node id, so whichever process had the address and the cluster secret answered it, heartbeats included.

**Fix.** Every call of `PeerService` and `QueryService` names its sender and recipient in two headers, and `PeerIdentity` refuses one for
another incarnation. The dead leader then looks dead and is replaced. Calls from executors needed no change, because a job's id
contains its owner's node id.

**Cost.** Two headers for each call or stream. A restarted node no longer answers for its previous incarnation.

**Test.** `PeerIdentityTest`. The simulation has no gRPC, so it does not cover this check.
