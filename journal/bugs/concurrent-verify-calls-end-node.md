# A tenant's concurrent `table verify` calls ended a storage node

Found by an independent model tester of the operator's tools.

**Symptom.** 100 calls at once for a shard of 100 MB ended a node with a heap of 1 GiB with an OutOfMemoryError.

**Cause.** Each call read 8 MiB at a time into an unreserved array, slow reads were sent twice, and only the limit of 512
threads applied. A cancelled call went on.

**Fix.** A tenant runs two verifications at a time on a node, which also bounds its share of the owners' queue. Each reads
2 MiB at a time, reserves its buffers and stops when it is cancelled. `Compact` calls, which held a request for every shard
without a thread, now wait in the window of `table manifest`.

**Cost.** Four times as many read requests; the time was not measured.

**Test.** `TenantCallMemoryTest.runsTwoVerificationsOfTenantAtOnce`. It was not run on the unfixed code; the tester's script
fails there.
