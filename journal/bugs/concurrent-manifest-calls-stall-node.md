# A tenant's concurrent `table manifest` calls stopped other tenants for over 30 s

Found by an independent model tester of the isolation area.

**Symptom.** 400 calls for a table of 1,500 shards left another tenant's INSERT without success for 43 s. Sixty CREATE TABLE
statements of 4,096 shards filled the same queue.

**Cause.** Each call started one store request per shard at once. The store's queue refused them above 100,000, and their
retries occupied the shards' event loop.

**Fix.** `ManifestWindows` lets a call have 256 requests in flight, and starts a tenant's next call only while it has fewer
than that.

**Cost.** A table of more than 256 shards takes a round of store requests for each 256.

**Test.** `ManifestWindowsTest`. It fails when the fix is disabled.
