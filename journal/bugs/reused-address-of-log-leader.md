# A repurposed address made a group skip its own log

**Found by** an independent model tester of the operations area.

**Symptom.** A node of group "west" started at the address of the crashed log leader of "east". East replayed nothing and served: lookups of
acknowledged keys returned no row, and after a restart its node never became ready.

**Cause.** As in [reused-address-loses-writes.md](reused-address-loses-writes.md): peers were identified by address.

**Fix.** The same check of node ids.

**Cost.** None beyond that fix.

**Test.** `PeerIdentityTest.admitsOnlyCallsForThisIncarnationFromNodesWithLease`, which fails without the check. An in-process test that
reused the address passed without the check too, because the new node happened to replace the leader first, so it was removed.
