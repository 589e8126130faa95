# A takeover or one large batch stopped a tenant without backlog

**Found by** an independent model tester: `v4_limits/takeover_stops_idle_tenant` and `v4_limits/large_batch_stops_idle_tenant`.

**Symptom.** With the pool down, a tenant with one row was refused after two others had filled their shares and a node had failed. The same followed
one batch of 85,000 rows beside 20,000 of another tenant, at a bound of 100,000.

**Cause.** Each tenant reduced the free part of the limit by at most 94.1% of it, but the sum had no cap. The limit of one successor's shards had no cap at all.
Tenants that fill their shares one after the other also leave only a 17th each time, so the sixth left no row of a million.

**Fix.** `ShareLimit` has the rule for every limit. After a takeover or an oversized write, the largest tenants count with the share at which they would have been
refused. Every tenant has a minimum share. [The design](../backlog-shares.md) has the options.

**Test.** `SharePropertyTest`. Each of its three properties fails without its part of the rule.
