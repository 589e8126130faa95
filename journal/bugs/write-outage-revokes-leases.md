# An outage of writes revoked the leases of healthy nodes

**Found by** an independent model tester of the log area.

**Symptom.** After 12 s in which every PUT failed and reads worked, two or all three nodes lost their leases and joined again.

**Cause.** Observers excused silence only while they could not read, or were throttled or refused.

**Fix.** The silence timeout starts again while the observer's own lease is overdue. Such a node cannot claim a shard anyway.

**Cost.** None for a node whose process has ended, which is revoked when its lease expires. One that answers probes keeps its lease for 5 s
after the outage.

**Test.** `SlowStoreTest.revokesNoLeaseWhileOnlyWritesFail`.
