# A saturated log leader kept a shard closed, and served tenants in order of arrival

**Found by** an independent model tester (`v4_followups/saturated_leader_keeps_shard_closed`), and the order by reading.

**Symptom.** Two tenants offered more than the link to the store carried. After a node's loss, a third tenant's queries got no answer until that load stopped.

**Cause.** The leader refused owners' entries while 64 MiB were uncommitted, and waiting records refilled the log after each slot. Those records went in order of arrival, so a small write waited for all of them. A fetch response was filled in a fixed order too, so busy shards could leave nothing for a quiet tenant.

**Fix.** Owners' entries never wait for capacity, since [the bound on the leader's memory](../leader-memory.md). Tenants get equal bytes of a full log and of full fetch responses; see [the design](../leader-fairness.md).

**Still open.** An entry waits for the rows that are already in slots. On 2 CPUs, one of four takeovers took 24 s; see [the runs](../leader-fairness.md#runs).
`SlowUploadTest.takeoverDoesNotWaitForRowsOfOtherTenant` is an expected failure. The ordinary test `loadThatSlowsDownEveryLeaderCausesFewTakeovers` shows the handovers that such a load causes in vain.

**Test.** `LeaderMemoryTest.ownerEntryDoesNotWaitBehindUnstoredRows`, and in `LeaderFairnessTest`, `smallRecordPassesOtherTenantsRecordsThatWaitForTheStore` and `fetchDeliversSmallSectionBeforeAllSectionsOfOtherTenant`.
