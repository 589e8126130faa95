# A takeover or one large batch stopped a tenant without backlog

**Found by** an independent model tester: `v4_limits/takeover_stops_idle_tenant` and `v4_limits/large_batch_stops_idle_tenant`.

**Symptom.** With the pool down, a tenant with one row was refused after two others had filled their shares and a node had failed. The same followed
one batch of 85,000 rows beside 20,000 of another tenant, at a bound of 100,000.

**Cause.** Each tenant reduced the free part of the limit by at most 94.1% of it, but the sum had no cap. The limit of one successor's shards had no cap at all.
Tenants that fill their shares one after the other also leave only a 17th each time, so the sixth left no row of a million.

**Fix.** `ShareLimit` has the rule for every limit. After a takeover or an oversized write, the largest tenants count with the share at which they would have been
refused. Every tenant has a minimum share. [The design](../backlog-shares.md) has the options.

**Open.** With a working pool, two tenants sent ingests of 45,000 and 60,000 rows to three overloaded nodes with a bound of 60,000, and one node was killed. A third tenant's one-row writes were refused 19 times in 212 before the fix,
and 2 to 7 times in about 300 after it. Some refusals came at a backlog of 9% of the limit, so reserved rows had filled it. The likely cause, not verified: a large write's first reservation counts beside the rows that the leader logged under the
former room, until its second judgement. `DemandResponder` could release all such reservations before it judges any demand. No test shows that cause.

A second cause is simulated. A large ingest is logged under the room from before a takeover, and reaches the successor after the inherited backlog. The cap is computed
when that backlog is loaded, and the limit is not exceeded then. The ingest's rows exceed it afterwards without lowering the cap, so a tenant above its minimum share is refused until a merge:
briefly with a working pool, and for the whole of an outage. `BacklogIsolationTest.admitsQuietTenantAfterTakeoverDuringLargeIngest` is an expected failure.
Untried: lower the cap once whenever the rows exceed the limit while it is at its maximum. Rows, unlike files and bytes, do not grow without admission.

**Test.** `SharePropertyTest`. Each of its three properties fails without its part of the rule.
