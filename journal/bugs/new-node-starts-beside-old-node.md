# A new node joined beside a node of an earlier release

**Found by** an independent model tester of the operations area.

**Symptom.** A node of 0.1.0 was restarted while a new node waited for its previous lease to expire. Both then ran.

**Cause.** The leases were checked once, before that wait. Nothing told a lease of 0.2.0 from a newer one either.

**Fix.** A lease states its holder's format version. A node checks for earlier versions before and after creating its own lease, and an
older node that starts later fails on reading that.

**Cost.** After a crash of 0.2.0, the first new node waits about 5 s for the old leases to expire.

**Test.** `GroupLogTest.refusesToJoinWhileNodeOfVersion2Renews`.
