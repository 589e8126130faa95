# A disk or server of another blob service could take over a service

**Found by:** an independent model tester of the blob service.

**How it showed:** A service was started anew on empty disks and acknowledged 200 PUTs. At a later restart, one server had its disk from before. It had the highest term and was elected, and no server listed any of the objects. In a second case, a replication address led to a second service for 10 s. The connection outlived the wrong address, and the right server never caught up.

**Cause:** The handshake and the directory held only names, so Raft compared the terms of unrelated logs.

**Fix:** `Membership`. Each directory draws a random id, and stores the ids of the others once all have answered. Servers that share an id are one service. Every request and heartbeat response carries the ids, and a refused connection is closed, so that the address is resolved again. A server that a majority of its own peers refuse counts as an empty disk for their `RecoveryGate`, so they serve without it. Any other foreign server counts as down, because the right one may be running elsewhere.

**Rejected designs:** One id, committed through Raft: an earlier release drops it from its snapshots, so a rolling upgrade could commit two. One id, drawn by the first server: replacing that disk while the id spreads could give two. A field in the handshake: earlier releases refuse it.

**Cost:** About 30 bytes in each request between servers, and 8 more for each replaced disk. A service that an earlier release created accepts any directory without an identity, because its own old disks have none. A copy of a service's directories has the original's identity.

**Tests:** `MembershipTest`, and `ServiceIdentityTest`, whose three foreign cases fail when every server is accepted. On separate processes, the tester's `address` case passes. Its `disk` case expected the foreign server to become healthy; it passes when it instead requires 503 from that server, all objects from the others, and health after its `raft/` is deleted. Rolling upgrades from 0.1.0, 0.2.0 and the previous build, with a replaced disk in the middle and an old disk afterwards, kept all 120 objects.
