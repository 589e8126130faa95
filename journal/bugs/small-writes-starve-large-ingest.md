# A tenant's small writes starve its large ingests at its limits

Found by the authors. It has no reproduction case.

**Symptom.** One tenant offered more than the store's link of 200 Mbit/s carried, to three nodes with heaps of 1 GiB. In 80 s, 58 ingests of 4 MB were stored, one of 20 MB and none of 50 MB.

**Cause.** Not the log leader, as was first assumed. Of the 29 errors of large ingests, 17 were refusals at the backlog bound, 9 at the tenant's share of the receiving node's heap, and one at the leader.
Neither limit had a queue: a refused write kept no claim, so smaller ones took whatever became free. With heaps of 4 GiB and a bound of 2,600 MiB, only the leader was full, and all sizes were stored.

**Fix.** A write that is refused again after one of its tenant's merges counts toward that tenant's share, so its smaller writes wait behind it (`WaitingWrite`). The claim ends with the write's admission,
5 s after its last refusal, or 5 s after the last merge. A write that the tenant's own merges cannot make room for claims nothing.

**Cost.** Small writes of that tenant are refused for the time of a merge and a retry, or for up to 5 s if the large one is abandoned.

**Fix for memory.** A refusal at the heap's or the direct memory's share leaves a claim too (`ShareClaim`). New writes must leave it free, and the largest write and those that are collecting rows may use it.
It only refuses reservations, before a write is sent, and admits nothing beyond the share. [memory-claims.md](../memory-claims.md) has the runs, the cost and the limits.

**Test.** `BacklogTest.admitsLargeWriteBesideSmallOnesThatRefillTheShare` and `endsClaimOfRefusedWriteWithItsRetriesOrWithMerges`. For memory, `MemoryManagerTest.admitsLargeIngestBesideSmallOnesThatRefillTheShare`,
`ShareClaimTest` and `ClaimedShareTest`.
