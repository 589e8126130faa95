# A new blob server disk was refused if `raft/` contained `lost+found`

**Found by** an independent model tester, before the release of the service identity.

**Symptom.** With `raft/` on a new ext4 volume, a replaced server answered 503 without end and logged that the directories belong to
different blob services.

**Cause.** Any subdirectory of `raft/` counted as the Raft state of an earlier release, which a service with an identity refuses.

**Fix.** Only the directory of the Raft group counts.

**Cost.** None.

**Test.** `ServiceIdentityTest.acceptsNewDiskWithLostAndFoundInRaftDirectory`, which fails without the fix.
