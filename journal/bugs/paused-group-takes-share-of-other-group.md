# A pause in one group cut the tenant's share in another

**Found by** an independent model tester: `v4_pool/paused_group_takes_share_of_other_group`.

**Symptom.** Alone in a pool of one slot, a tenant's active group held 0.25 slots with 50 queued jobs, while its paused group had a long job queued.

**Cause.** Short jobs leave a slot for their tenant's most urgent long job. A paused group claimed that slot too, although it could never start the job.

**Fix.** Only a group whose slot limit lets the job start claims the slot.

**Test.** `OverlapTest.claimsNoSlotForLongJobOfPausedGroup`.
