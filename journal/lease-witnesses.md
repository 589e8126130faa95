# A leader's lease that outlasts a store stall

## Problem

A leader confirmed reads for 400 ms after a GET of its record, so a store stall of 300 ms stopped every query of its stream. An owner has one
fetch in flight, so a waiting read also stopped its rows and credit. A successor waited 440 ms for that lease, which was almost half of a failover.

## Options

A leader cannot tell a stalled store from one that only its successor reaches. So during a stall, some other node must promise that no
successor serves yet.

| Option | Tolerated stall | Successor's wait | Verdict |
|---|---|---|---|
| A lease of 1.1 s | 1 s | 1.2 s | Writes would resume after 1.8 s. Not built |
| A long lease, which ends once all members have acknowledged the new term | Any | None, or the long lease | The old leader is a member with reads of its own, and does not answer. The successor's member list may also be incomplete. Not built |
| A round trip to a majority of the members for each read | Any | None | Adds a round trip to every read, and needs agreed changes of the membership. Not built |
| Witnesses in the record, of which the leader needs all and the successor one | 1.5 s | None | One slow witness stops reads. Not built |
| **Two witnesses, of which the leader needs one and the successor both** | 1.5 s | None after 0.44 s of silence | Chosen |

The record names the witnesses, so its conditional write is the change of membership. The store lease remains, at 1.6 s, so that a successor
that cannot reach a witness need not wait forever. Node leases stop reads after a stall of 1.4 to 2.4 s, so a longer one would gain little.

An owner's fetch no longer waits for the lease. Sending every read through a separate call would have been simpler, but under a feed it adds a round trip, because
the shard is always behind the position.

## Result

Three nodes, a blob server with 20 ms of latency, a scheduler and an executor shared two cores, with 75 lookups and up to 60 one-row writes a second. A proxy held all of the
store's traffic. The builds alternated, twice each, and the host took 1 and 6 CPU-seconds from the machine in the runs with witnesses, and 31 and 21 in the others.

| | Before | With witnesses |
|---|---|---|
| Longest lookup, ms: no stall | 127, 55, 32, 57 | 34, 43, 29, 35 |
| A stall of 0.5 s | 293, 261, 154, 297 | 55, 43, 49, 43 |
| 1.0 s | 734, 727, 777, 793 | 32, 24, 58, 35 |
| 1.3 s | 1,078, 1,077, 1,173, 1,061 | 66, 24, 107, 51 |
| Longest gap between writes, s: the leader is paused for 1.5 s | 1.47, 1.46, 1.47, 1.27 | 1.09, 0.89, 1.22, 1.27 |
| It is killed | 0.92, 0.95 | 0.57, 0.87 |

A simulated pause costs 0.67 s.

## Costs

- If a witness fails together with the leader, the successor waits 1.76 s instead of 0.44. So does the first leader after a crash of all nodes.
- A leader makes 20 calls a second, and two PUTs for each change of witnesses.

## Mistakes

- The first measurement paused the blob server's process, and showed no gain. A single server needs another 1.4 s after such a pause.
- The successor at first gained nothing: its check for a rollback waited 0.44 s for the paused leader's position. That node now gets 0.1 s, and a later answer still counts.
