# Fencing a node that resumes

## Problem

Model testers paused a storage node with SIGSTOP, let the client finish its work on another node, and resumed it. At 0.3.0:

| Scenario | Result | Cause |
|---|---|---|
| An INSERT without a request id is resent, and its row deleted | 4 of 96 rows returned | The node sent it again after its revocation, and the leader admitted any sender that had ever had a lease |
| `tenant create` fails over, then `tenant delete` | The tenant and its token returned in 2 of 5 pauses | A revoked node could read the newest catalog and swap it. Creation had no precondition |
| `CREATE TABLE` is repeated, then `DROP TABLE` | 8 unusable tables returned in 6 pauses | The test for a dropped table ran before the catalog update, not in it |

Each path checked the lease, but only before it acted. [protocol.md](../docs/internals/ownership.md#fenced-nodes) lists every effect and what refuses it now.

## How a receiver knows

A node watches only the next lease and those of suspects, so a leader may hear of a revocation late. Only the chosen option was built.

| Option | Assessment |
|---|---|
| Refuse senders that are known to be revoked | Open until the receiver hears of it. A check for each gRPC call misses even those, because all operations share long-lived streams |
| Read the sender's lease for each call | Exact, but adds a GET to every write |
| Each leader polls every lease | 1,300 GETs a second at 100 nodes, and owners would need the same |
| The revoker logs a fence in every stream | Needs no clock, but a takeover would wait for all leaders, and owners stay unprotected |
| The sender states its lease's expiry in wall time | Needs synchronized clocks, which nothing else does |
| **The sender states it on the receiver's clock** | No request and no state at the receiver. It needs only what leases already assume: clock rates within 4% |

The receiver read its clocks at R, and the sender got that response at S, which is later. If the lease lasts until E on the sender's clock, it lasts at least until R + 0.9 (E − S) on the receiver's. Every delay or pause only makes that time earlier.

Refusing every expired stamp would be simpler, but a lease has only 1.4 to 2.4 s left, so a large write on a slow link would never get through. An expired or missing stamp therefore costs a read of the lease, which concurrent calls share. The sender's state then decides, not the delay.

If leases are ever revoked before they expire, a node is fenced only once its last stamp has expired too, or once the receiver has seen the revocation.

## The catalog

The store is the receiver, and it can only compare an ETag. So an update reads the catalog, then checks its lease and any other outside condition, then swaps. If the node is paused after the check, any update since then fails the swap. The removal of the revoked member is one. A drained node is no member, so its one swap in flight can still land, but only on a catalog that nobody has changed.

## Pauses within the lease

The first guess was that fencing settles the three scenarios. It does not. With a client timeout of 0.4 s and pauses of 0.5 to 0.8 s, no lease expires, and 41 of 160 resent and deleted rows returned at 0.3.0. With the sender check alone, 59 of 160 did.

Creations now have preconditions inside the swap, which hold for a pause of any length. A write without a request id has nothing to compare, so it can only be bounded in time:

- The call's gRPC timeout is relative. For a request that waited in the paused process's socket, it starts at the resumption, and the cancellation lies behind the request in that socket. A PING's acknowledgement lies behind the cancellation, so the node waits for one. Writes on one connection share a PING for 100 ms.
- A pause after that check is caught by the leader, through a deadline on its own clock, in the step that logs the record.
- A fixed deadline would starve a distant client or a record that waits for credit, so it grows with each attempt.

With these, none of 160 rows returned. Their cost in latency was not measured.

What remains: a client that cancels before its timeout, or whose request waited in a socket, can be overtaken for the rest of that deadline, normally 250 ms. An HTTP/2 proxy answers PINGs itself. Writes in several parts, and other statements that are paused after their PING, have no deadline. A request id closes all of these, and the Java client always sends one.

## A release before the expiry

A stopping node revokes its own lease early, so a call in flight still carried a valid stamp. One of 400 random seeds showed a leader that accepted such a call 24 ms after the revocation. The node now stops stamping first, and releases the lease once its stamped calls are answered or their stamps have expired. Waiting out the lease at every stop would be simpler, and would add the lease's duration to each node of a rolling restart.

## The next incarnation

A revoked process closes every socket, its listener included, before it joins again, so no accepted request reaches the next incarnation. A peer's call names its recipient's incarnation. A client that connects afterwards is still waiting, and gets a PING like any other.
