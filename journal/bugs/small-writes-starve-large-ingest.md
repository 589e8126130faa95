# A tenant's small writes starve its large ingests at its limits

**Open.** Found by the authors.

**Symptom.** One tenant offered more than the store's link of 200 Mbit/s carried, to three nodes with heaps of 1 GiB. In 80 s, 58 ingests of 4 MB were stored, one of 20 MB and none of 50 MB.

**Cause.** Not the log leader, as was first assumed. Of the 29 errors of large ingests, 17 were refusals at the backlog bound, 9 at the tenant's share of the receiving node's heap, and one at the leader.
Neither limit has a queue: a refused write keeps no claim, so smaller ones take whatever becomes free. With heaps of 4 GiB and a bound of 2,600 MiB, only the leader was full, and all sizes were stored.

**Workaround.** Send batches of similar sizes, or lower the tenant's load.

**Design, not built.** While merges are being installed, subtract the oldest refused write from its tenant's headroom, and do the same in the heap's pool. That refuses small writes below the tenant's share, which
[the manual](../../docs/backpressure.md) rules out.

**Test.** `BacklogTest.admitsLargeWriteBesideSmallOnesThatRefillTheShare` is an expected failure.
