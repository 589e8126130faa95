# Write path of the engine

Problem: the work that keeps [queries independent of the backlog](read-path.md) runs for every written row. At 1.6M rows/s on 12 cores a row has 7.5 µs for everything, and the engine took 1.5-2.6 µs of it. Installs stalled a shard for a time proportional to its backlog, and the backlog took 215 bytes a row. [docs/internals/node-memory.md](../docs/internals/node-memory.md) describes the result.

Figures are from shared AMD EPYC virtual machines, whose speed varied by up to 1.6x between runs.

## First design: a B+ tree

`WritePathBenchmark`: 16 shards, 13 columns, batches of 40, 75% updates of recent keys, installs every 20,000 rows. CPU ns
per row for prepare, publish and install together; three alternating runs each.

| Version | Composite key | Integer key | 28-byte string key |
|---|---|---|---|
| One key at a time: binary searches over byte strings | 2,002 2,176 3,682 | 2,162 2,932 3,269 | 3,811 4,472 5,969 |
| Batched: word directories searched in lockstep, prefetch passes, 32-entry leaves | 1,545 2,156 2,591 | 1,697 1,782 2,368 | 2,477 3,194 4,362 |
| The same with transparent huge pages | 1,512 1,587 2,193 | 1,380 1,803 2,150 | 3,028 3,247 3,806 |

The goal was well under 1,000 ns, and it is missed. The first guess was 400 ns, from counting cache misses. The profile is
flat: the key index takes half of prepare and publish, the search of three or four runs a quarter, and copying columns an
eighth. The changes of the second row were not timed separately. A later change to one-word directory searches could not be
told from noise by itself (1,303 and 1,627 against 1,169 and 2,078 on a busy machine). With it, one more alternating run
against the first version gave 1,971 against 2,970 (composite), 2,039 against 3,071 and 2,888 against 4,703.

Each install copied the tree without the merged rows, on the shard's thread: 70-120 ns per ingested row.

## Second design: a hash index and sorted runs

| Option for key order | Verdict |
|---|---|
| Keep the tree, and put a hash table in front | Not built. Only a third to a half of the written keys are in memory already, so most would still pay for the tree |
| Sort when a range scan asks | Not built. The first scan after a burst would pay for all of it, which is a p99 that grows with the backlog |
| Merge runs that store key prefixes | Not built. 8 to 16 more bytes a row, and composite keys tie in any fixed prefix |
| **Sort again from the chunks, as a binary counter** | About four sorts a row at 40,000 rows, and 4 bytes a row |

A sort entry holds only the bits in which the run's keys differ (`Long.compress`), so a date with an id, or a string of digits, fits one word. `Arrays.sort` takes 9-12 ns an element with AVX-512, which made a radix sort unnecessary. Sorting is a tenth of the engine's time.

The hash index never deletes. An entry whose row was merged is ignored, and dropped at the next rehash. So an install only filters the runs that it cuts, and readers need no lock: one that finds a later sequence, or that sees that an install has passed, falls back to its snapshot's runs.

### Each change

CPU ns per row in `WritePathBenchmark KIND 40 4`, one run each on one machine:

| Version | Composite key | Integer key | String key |
|---|---|---|---|
| B+ tree | 1,132 | 811 | 1,620 |
| Hash index and sorted runs; no file search for keys in memory | 888 | 674 | 1,378 |
| Effective prefetch passes, packed chunks, a bitmap of hidden sequences at install | 606 | 704 | 1,123 |

In the last row the install's preparation fell from 132-165 to 84 ns for fixed-width keys, which is the bitmap alone. Packing a chunk costs about 25 ns a row (profile).

`KIND 400 8` has the batches of the flash sale at its target, and up to eight runs. Three alternating runs:

| Version | Composite key | Integer key |
|---|---|---|
| B+ tree | 1,197 1,272 1,167 | 1,466 1,224 1,051 |
| The last row above | 763 756 760 | 872 788 710 |
| Packed key pages | 679 739 706 | 786 640 690 |
| Sequence hints, and a search of the page directory per key instead of in lockstep | 664 704 715 | 770 770 792 |

- **Packed key pages** take about 3 bytes a row instead of 20 for an order line, and need no normalized keys and no hashing to build. The install's preparation fell from 74-89 to 51-60 ns.
- **Sequence hints** gain nothing in this benchmark, and lose 80 ns on random keys. They were kept because of a sixth of the flash sale on one node at multiplier 4, where shards have more runs: the file search took 7.5% of node CPU with them and 9.0% without, and publication 7.7% and 8.0% (one profile each, on two machines). The estimate had been a halving.

First against final version, `KIND 40 4`, three alternating runs:

| Version | Composite key | Integer key | String key |
|---|---|---|---|
| B+ tree | 1,617 1,372 1,029 | 1,369 1,124 1,425 | 2,313 1,660 2,231 |
| Final | 853 783 699 | 812 738 921 | 1,433 1,197 1,518 |

### What remains

The goal of well under 1,000 ns is not reached: fixed-width keys are just under it, and string keys above. In the profile of the flash sale above, on four saturated cores, prepare and publish took about 1.3 µs a row.

The estimate was 350 ns. It assumed 10-15 ns for a cache miss that overlaps with others. Here a loop that only loads two hash slots a key takes 50-70 ns a key, probably because nested page tables limit the overlap. A row has about ten such misses: the index slot twice, its key, a hint, and five for a file's page, bucket, code and bitmap. String keys add 200 ns at install, for decoding, normalizing and hashing the outputs' keys.

### Wrong guesses and bugs

- An opaque load whose result is unused does not prefetch: the time stayed in the loop that followed. The loads now feed a sum.
- The entry that NULL rows use in a chunk's dictionary was empty. A filter on a packed column evaluates every code in its range, and an empty value is not a valid wide decimal. The model test found it.
- An install that is out of sequence order can drop the last chunk, and later rows then create it again at the same location. Block summaries identified chunks by location, subtracted rows that the new chunk does not have, and returned a wrong SUM. The model test missed it; reading the code found it. Chunks now have an id.

## Install: match sequences, not keys

A sequence identifies a row in every file. So the hidden input rows become a set of sequences, and one pass over the outputs' `_seq` column hides the same rows there. This costs for every output row, not only for the superseded ones, but it compares no key, and with a bitmap it is a few nanoseconds a row.

## The backlog stays on the heap

| Option | Verdict |
|---|---|
| Native memory with reference counts | Not built. A read after release would be a crash or a wrong answer |
| Slabs of 8 MiB shared by all shards | Not built. One chunk of a paused tenant would keep a whole slab alive |
| **Packed chunks: a few primitive arrays per 2,048 rows** | About 130 bytes for an order line instead of 215. The collector has almost no references to follow |

Pauses of 480-670 ms had been blamed on the backlog. With packed chunks and G1, `pool-outage.json` still had pauses of 50-170 ms, whenever the heap grew into pages that were not yet touched. With `-XX:+AlwaysPreTouch` and an 8 GiB heap, each minute's median pause was 15-19 ms from 2M to 19.8M rows, the longest was 37 ms, and the lookup p99 was 6 ms instead of 43 (a later commit too). A young pause follows the ingest rate, not the backlog.

## Latency at the bound of 20M rows

[read-path.md](read-path.md#the-bound-of-20m-rows) has the later analysis and the fix. Two single pairs on earlier commits, with G1, gave p99 ratios of 1.08 and 1.13 for writes and 1.4-2.7 for queries. The medians of writes and lookups were within 3%; those of range scans were 0.6 ms higher, and those of aggregates 0.9-1.4 ms. In a profile of the treatment, a fifth of the CPU summarized blocks for the first time, and key search and publication did not stand out. The benchmark fills the backlog without queries, so all summaries are missing when a window starts. That is also the first suspect for the overload in the ZGC pair, whose node logs were not kept.

Chunks that are sorted by key when they are packed would let such a query skip most of them. That was not built at first, because a row's location is its sequence, which the change log, the hash index and the install all rely on.

100M rows of data did not fit: two nodes and their stores need about 240 bytes of disk a row, and the machines have 24 GB.

## Pool-related work on a node

Share of node CPU in the profile above: 6.8% and 7.0%, which is 22% and 23% of the executor's CPU in the same 40 s. The target is 10%, and the first figure was about 30%, but merges became cheaper meanwhile.

| Part | % of node CPU |
|---|---|
| Writing and deleting the cached copies | 2.2 |
| GET, HEAD and DELETE requests | 2.0 |
| Planning, job calls and the swap | 1.5 |
| Checksums, carrying visibility over, decoding keys | 1.1 |

The first two rows are the cost of having the outputs on the node at all, and alone are 14% of the merges. Reusing cache files to save the page cache's allocations was not tried; it could remove at most a third.

## Opening a shard

`OpenBenchmark`: 60M keys in four runs that overlap everywhere, 1.25M rows in 250 delta files, an empty cache and an in-memory store with 20 ms per request, on two cores. Three alternating runs:

| Version | Seconds |
|---|---|
| A heap merge of all runs | 8.8 7.6 8.8 |
| Search each key in the larger runs, with packed key pages | 5.4 5.3 5.8 |

The heap took half of the time. The search reads `_seq` only where the sequence ranges of two files overlap. A node that takes over several such shards at once shares its cores among them, and can still miss 15 s.

The stall when a killed node returns was blamed on opening, which was wrong: opening took 7% of the new process's CPU, and a warm node opened the same shards in under a second. See [catalog-and-placement.md](catalog-and-placement.md#a-node-joins-in-steps).
