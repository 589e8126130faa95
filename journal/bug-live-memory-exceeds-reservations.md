# A node held more memory than it had reserved

**Found by:** the authors: `bench extremes` failed its check that the median of reserved to measured memory is within 20% of 1.

**How it showed:** In 30 minutes on seed 41 the median was 0.77, and 0.89 for the heap alone.

| Unreserved | Size | Now |
|---|---|---|
| Free space in the chunks of gRPC's buffer pool, which has two arenas for each CPU | A heap dump had about 120 MB of chunks; a constant of 32 MiB stood for them | Reported as `network_cache`. Admission already counted it, through the JVM's counter |
| [Keys in the change log](bug-takeover-of-long-keys-exhausts-heap.md) | 95 MB in that dump | Freed |
| A ledger's producers and unflushed requests | Samples during `many_producers` had up to 240 MB more live than reserved | Reserved as `metadata` |
| A batch's decoded rows, keys and hashes while it is applied | About 470 MB for 7.8M rows, by their arrays' sizes | Reserved as `log` |

**The check:** Its limit and sampling are unchanged. `network_cache` is measured, which moves the ratio toward 1, so the heap alone
must now be within 20% too. A buffer in use without a reservation still shows as a difference.

**Left:** Single samples still range from about 0.3 to 2. A sample may use a collection that the node started itself, whose live size
includes garbage. Up to about 13 MiB of cached syntax trees are not reported.

**Test:** `RequestLedgerTest.reservesMemoryForRecentProducers`, which failed without the fix. Only `bench extremes` covers the pool and the
batch that is being applied.
