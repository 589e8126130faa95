# A damaged lease of a stopped process keeps nodes from starting

Found by an independent model tester. After one flipped bit in the revoked lease of an earlier process, a new node exited with an
error that names the object. With the damage on a single blob server's disk, it stayed unready. No row was lost.

**Cause.** A starting node reads every lease of its group, to find running nodes of earlier releases. Leases are never deleted.

**Open.** Skipping such a lease was rejected, and not implemented: an unreadable lease can be that of a running node, whose reads a change of
names has to wait for, and whose files a sweep has to keep. Treating it as expired after a timeout would be a new rule of the protocol.
[operations.md](../docs/operations.md#lost-objects) has the operator's remedy, which it lacked.

**Tests.** `DamagedLeaseTest.startsWithoutAnOperator` is an expected failure. `namesTheLeaseAndStartsOnceItIsDeleted` runs the remedy.
