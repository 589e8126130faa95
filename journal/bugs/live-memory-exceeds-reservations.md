# A node held more memory than it had reserved

**Found by:** the authors: `bench extremes` failed its check that the median of reserved to measured memory is within 20% of 1.

**How it showed:** In 30 minutes on seed 41 the median was 0.77, and 0.89 for the heap alone.

| Unreserved | Size | Now |
|---|---|---|
| Free space in the chunks of gRPC's buffer pool, which has two arenas for each CPU | A heap dump had about 120 MB of chunks; a constant of 32 MiB stood for them | The pool has four arenas, whose idle chunks fit in that constant |
| [Keys in the change log](takeover-of-long-keys-exhausts-heap.md) | 95 MB in that dump | Freed |
| A ledger's producers and unflushed requests | Samples during `many_producers` had up to 240 MB more live than reserved | Reserved as `metadata` |
| A batch's decoded rows, keys and hashes while it is applied | About 470 MB for 7.8M rows, by their arrays' sizes | Reserved as `log` |

**Failed attempt:** The first fix reported the measured idle chunks as reserved (`network_cache`), which freed nothing. It also shuffled
new scenarios into the seed's sequence and counted their pauses as takeovers. An independent model tester judged that check weaker than
0.2.0's; without the gauge, its three passing runs have medians of 0.77 to 0.79. The gauge is gone.

**The check:** Its first phase is that of 0.2.0, with the same scenarios, sizes and kills for a seed, and its ratio is judged alone. The new
scenarios follow, and the two with a pause run last and alone. The whole run and the heap alone must be within 20% too.

**Cost:** More threads share an arena's lock, for buffers that their own caches do not hold. The effect on throughput was not measured.

**Left:** Single samples still range from 0.14 to 2.9. A sample may use a collection that the node started itself, whose live size
includes garbage. The lowest was of a node that had just been resumed after losing its lease, and was not examined. Up to about 13 MiB of cached syntax trees are not reported.

**Test:** `RequestLedgerTest.reservesMemoryForRecentProducers` and `BatchMemoryTest`, which fail without the fixes; `NetworkBuffersTest`; `ScenarioSequenceTest`.

## Runs

All runs of 30 minutes, with default flags and collection logs, on 32 shared cores at a load average of up to 250. None had an exit,
a wrong answer, or a failed attempt of the other tenant outside the takeovers. The last three had the weaker check.

| Commit | Seed | Result | The other tenant's requests outside takeovers; its longest | Median ratio; for the heap | Samples within 20% |
|---|---|---|---|---|---|
| ca525573, before the fixes | 41 | Failed on the ratio | 48,454; 4.0 s | 0.77; 0.89 | 39% |
| 915ce55f, before its last rebases | 41 | Passed | 50,937; 4.4 s | 0.94; 0.93 | 80% |
| 7ce0c0a3 | 73 (new) | Passed | 44,895; 3.3 s | 0.93; 0.91 | 80% |
| 62258f43 | 41 | Passed | 57,355; 3.0 s | 0.93; 0.91 | 84% |
