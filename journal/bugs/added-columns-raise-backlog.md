# Added columns raised the backlog to twice the byte bound

**Found by** a tester, as a lead. Reproduced with 500,000 rows in 300 shards, no executor, and 150 `ADD COLUMN`s.

**Symptom.** The backlog rose from 48 to 889 MB, at a bound of 429 MB. The memtables held 44 MB.

**Cause.** The figure includes what the next write would allocate: each added column for every row of a shard's open chunk. So the tenant's writes are rightly refused until its rows are merged.
But the tenant then counted with 94.1% of the limit, which beside any other backlog above 5.9% stopped every tenant.

**Fix.** Added columns lower the [cap](../backlog-shares.md) as a takeover does, and the refusal starts the merges. The reported figure is unchanged, and can still exceed the bound.

**Test.** `BacklogIsolationTest.admitsIdleTenantAfterAddedColumnsExceedBound`.
