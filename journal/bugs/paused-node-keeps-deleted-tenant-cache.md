# A node that is paused during a tenant's deletion keeps its values in the cache

Found by an independent model tester.

**Symptom.** A node was paused during `tenant delete` and rejoined. After 17 minutes its cache file still had 88 of 220 sampled values.

**Cause.** Each incarnation had its own `CacheEraser`, whose known tenants and timers ended with it.

**Fix.** The process has one eraser, on its own event loop. It also compares tenant ids, because the name can be in use again at the rejoin.

That was not enough: in a rerun, the other node kept the values of the paused node's shards. By reading, it had prefetched them for a takeover, which keeps their files open for 10 s, beyond the pass at 2 s. With another pass at 20 s, two reruns left no value after about 30 s.

**Cost.** One thread, and one more pass for each deletion.

**Test.** `TenantLifecycleTest.rejoinedNodeErasesCacheAfterDeletion`. The pass at 20 s has no test.
