# A damaged lease of a stopped process keeps nodes from starting

Found by an independent model tester. After one flipped bit in the revoked lease of an earlier process, a new node exited with an
error that names the object. With the damage on a single blob server's disk, it stayed unready. No row was lost.

**Cause.** A starting node reads every lease of its group, to find running nodes of earlier releases. Leases are never deleted.

**Rejected.** Skipping such a lease: it can be that of a running node, whose files a sweep has to keep.

**Fix.** A lease that fails its checksum counts as one with the longest timeout that a holder stores, 9.9 s. A read of it waits until the holder
rewrites it or that timeout has passed, and then revokes it with `If-Match`. The replacement lacks the start of a version 1 log, so a shard that
needs that log fails with an error that names the lease.

**Unreadable and missing leases.** If the store answers every read with an error, a HEAD supplies the ETag, and the lease counts as damaged. An unchanged ETag proves
the absence of renewals whatever the cause of the errors. A lease that has disappeared since an earlier read counts as damaged too. Its holder used to stay a member forever.
With flipped bits on a single blob server's disk, the first version delayed the start by 83 s: `ObjectDamaged` counted as throttling, which excuses a lease's silence for a minute.

**Tests.** `DamagedLeaseTest.startsWithoutAnOperator` and `LeaseTest.takesDamagedLeaseOnlyAfterLongestTimeout`; `DamagedShardTest.startsAndTakesOverBesideUnreadableLease` and `takesOverFromNodeWhoseLeaseDisappears`.
