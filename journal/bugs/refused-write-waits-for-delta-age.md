# A refused write waited minutes for a merge that nothing started

**Found by** an independent model tester: `v4_pool/refused_write_waits_for_delta_age`.

**Symptom.** Beside a paused tenant at its share, a batch of 30,000 rows for 300 shards was refused for over 120 s, while the pool was idle.

**Cause.** A write is refused when it exceeds the headroom, but the merge threshold reached zero only when the headroom did. Only a refusal for the takeover reserve requested merges.

**Fix.** The one method that creates a refusal also makes the tenant's shards flush and merge. If the write would not fit even without its tenant's backlog, the other tenants' shards
do so too, except those below a 16th of an equal part of the limit. That exception keeps a write that can never fit from making every job of the node tiny.

**Test.** `BacklogIsolationTest.submitsMergeForWriteThatExceedsSmallShare` and `BacklogTest.requestsMergesOfOtherTenantsOnlyIfOwnOnesCannotEndRefusal`.
