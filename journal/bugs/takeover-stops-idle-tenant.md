# A takeover or one large batch stopped a tenant without backlog

**Found by** an independent model tester: `v4_limits/takeover_stops_idle_tenant` and `v4_limits/large_batch_stops_idle_tenant`.

**Symptom.** With the pool down, a tenant with one row was refused after two others had filled their shares and a node had failed. The same followed
one batch of 85,000 rows beside 20,000 of another tenant, at a bound of 100,000.

**Cause.** Each tenant reduced the free part of the limit by at most 94.1% of it, but the sum had no cap. The limit of one successor's shards had no cap at all.
Tenants that fill their shares one after the other also leave only a 17th each time, so the sixth left no row of a million.

**Fix.** `ShareLimit` has the rule for every limit. After a takeover or an oversized write, the largest tenants count with the share at which they would have been
refused. Every tenant has a minimum share. [The design](../backlog-shares.md) has the options.

**Test.** `SharePropertyTest`. Each of its three properties fails without its part of the rule.

## Rows under an earlier room

**Found by** the authors. With a working pool, two tenants sent ingests about as large as the bound to three overloaded nodes, and one node was killed. A third tenant's one-row writes were refused 2 to 7 times in about 300.

**Cause.** A leader logs rows under the room that it holds until the owner's next report. Three things can take the same space in that time:

1. A takeover. The cap was computed when the inherited backlog was loaded, and the rows that arrived afterwards exceeded the limit without lowering it. That lasted until a merge.
2. A large write's first reservation. It counted beside those rows until its second judgement refused it, and other tenants were judged against the sum.
3. An oversized write. It lowered the cap beside the rows that had yet to arrive, which count only during a judgement, so the cap rose again before they came.

**Fix.** After a takeover, an oversized write, a change of the reserve or a shard's first report, the rooms are *stale* until every leader has confirmed a later report, and what it had logged fits. Rows that arrive meanwhile lower the cap if they exceed the limit by [more than minimum shares can](create-table-raises-admission-limit.md).
Before any demand is judged, a pending reservation that takes its tenant above its share of a full limit is released. The answer to its report still judges it a second time, and otherwise its leader repeats the demand.
The first version always restarted the judgement, so an oversized write was reserved and released in a loop until the other rows had arrived. Seed 2 showed that.

**Not built.** Lowering the cap once, whenever the rows exceed the limit while the cap is at its maximum. It misses a takeover that has already lowered the cap. Also, a pending reservation or minimum shares exceed the limit without any
fault, and each such lowering would admit another 5.9% into the takeover reserve.

**Safety.** Neither change touches a row or the log. No leader has a grant for a pending reservation, so releasing it only restarts the judgement.

**Remains.** A takeover that ends within the last 0.2% of the limit lowers no cap, so it leaves only the minimum shares, as tenants that fill their shares one after the other do.

**Test.** `BacklogIsolationTest.admitsQuietTenantAfterTakeoverDuringLargeIngest`, which was an expected failure, and `CreditTest.admitsQuietTenantBesidePendingGrantAndLoggedRows`, each with a removal. Of 300 seeds of
`CreditTest.admitsQuietTenantBesideLargeWritesAndTakeover`, 24 failed without the first rule and 9 without the second, in the first version. Its seed 6 then showed the third cause. With all three fixed, none of the 300 fails.
