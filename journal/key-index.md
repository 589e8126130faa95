# Key indexes and stored visibility

## Problem

A write must find the base file row that it supersedes. A node decoded a page of 4,096 keys, and built a hash table of them,
for each key that was not on its heap. With 50M UUID rows that cost 380 µs a row. Opening a shard read the keys of all
overlapping files.

All figures are from shared AMD EPYC virtual machines, whose speed varies by tens of percent between runs.

## Roofline

- **Bytes.** An exact set of n random 128-bit keys needs 128 - log2(n) + 1.44 bits a key: 13.7 bytes at a million. A narrow
  UUID row takes 45 bytes in Parquet, so the index must stay under 15 bytes to fit a cache of a quarter of the data.
- **Time.** A search takes two dependent memory accesses, a directory and a key. We expected 100 ns each. In a large mapping
  of 4 KiB pages on a virtual machine each takes about 500 ns, so no design gets below 1 µs unless keys overlap their misses.

## Three designs

Commit a32dbcc has all three in `KeyIndexBenchmark`. Each verifies a CRC32C on every read and compares the whole key.

- **Hash:** buckets of fingerprints and offsets, and a record with each key. Comparing in the Parquet column instead would
  store 6 bytes a key, but the column would have to be cached, so the local bytes would be about the same.
- **Prefix:** sorted blocks of 32 prefix-compressed keys, with the shortest separators in a header.
- **Packed:** sorted codes that keep only the bits that vary within a page, with hexadecimal digits as 4 bits.

The index of a million keys was copied 48 times. Times are nanoseconds a key, the median of three alternating rounds, with one
search at a time. Building is the executor's cost and searching the node's.

| Key | Design | Bytes | Build | Uniform search | Zipf 0.8 search |
|---|---|---|---|---|---|
| UUID | Hash | 52.4 | 52 | 1,313 | 1,231 |
| | Prefix | 36.2 | 38 | 1,882 | 1,635 |
| | **Packed** | 14.3 | 38 | 1,853 | 1,574 |
| URL with a prefix of 117 bytes | Hash | 152.9 | 112 | 1,431 | 1,333 |
| | Prefix | 13.4 | 53 | 1,788 | 1,767 |
| | **Packed** | 6.4 | 68 | 1,422 | 1,428 |
| Meter and timestamp | Hash | 30.4 | 33 | 1,193 | 1,103 |
| | Prefix | 7.6 | 30 | 1,538 | 1,500 |
| | **Packed** | 5.3 | 6 | 1,273 | 1,336 |
| Region and UUID | Hash | 63.1 | 71 | 1,475 | 1,255 |
| | Prefix | 37.5 | 50 | 1,853 | 1,899 |
| | **Packed** | 15.0 | 49 | 1,732 | 1,611 |
| Random 64 bits | Hash | 22.4 | 33 | 1,354 | 1,062 |
| | Prefix | 8.5 | 22 | 1,549 | 1,275 |
| | **Packed** | 6.2 | 5 | 1,382 | 1,366 |
| E-mail address | Hash | 41.4 | 71 | 1,352 | 1,376 |
| | Prefix | 26.3 | 48 | 1,914 | 1,683 |
| | **Packed** | 25.8 | 61 | 1,933 | 1,860 |

Packed won. The hash table searches up to 30% faster, but it takes 1.6 to 24 times the bytes, and range scans would still need
decoded key pages. Text of varying length is packed's worst case, where it only equals prefix compression. A keyed 128-bit
hash without the key was not built: with the row number it needs over 16 bytes for any key.

**Filters.** Parquet's Bloom filter has one checksum for up to 1 MiB, so a damaged block that is read in place would silently
leave a duplicate row. The index has its own filter with a checksum in each 32 bytes, for 1.1 bytes and 3 to 50 ns a key, and
Parquet's is no longer written. The oldest run has none, because most searches that reach it succeed.

The Parquet column of a UUID key stays uncompressed. Compressing it would save 17 bytes a row in the bucket, but cost merge
time and make the index a third of the data.

## When to search

We ran one third of `flash-sale-large.json`: one node of 4 cores with 50M rows, and the other roles on the machine's other 4
cores. The cells are cores in the sale, from async-profiler, with one run on each of two machines.

| Step | Rows/s | Searching | Applying writes, search included if it is inline |
|---|---|---|---|
| Inline, one key at a time | About 400,000, limited by the generator | 1.15, 1.14 | |
| Loading filters, headers and blocks in short loops | The same | 0.99, 0.86 | |
| The same code with the group log | 400,000 | 1.00, 0.86 | 1.24, 1.09 |
| Interleaved binary searches; loading every cache line | 400,000 | 0.76, 0.91 | 0.98, 1.16 |
| After publishing, 8,192 or more keys in key order | 400,000 | 0.55, 0.61 | 0.18, 0.20 |

Overlapping the misses gained far less than we expected, and the fourth step's gain is within the noise. A shard's batch has
about a hundred keys, of which few reach any one run, and the code and directories leave the processor's caches between
batches. Searching later helps twice: the keys share pages, and reads, which wait until acknowledged writes are applied, no
longer wait for searches. It costs range scans about 0.07 cores, because they look their rows up in the memtable, and an
aggregate first searches what is left, which raised its median from about 30 to 60 ms on this loaded node.

These runs also had ZGC stalls of up to 50 ms, 8 to 780 a run, in the preload and at the start of the sale. The heap was half of the node's
memory limit, from when mapped files counted toward it. With 65% and a soft limit at four fifths of the heap, the next four runs had none.

The last step's builds also had other changes, and by itself it did not bring lookups within their limit: p99 was 68 to 92 ms,
against 75 to 123 ms before. Each tick started the searches of all shards at once. With one search at a time, the one run at
400,000 rows/s passed, with p99 of 166, 49 and 63 ms for writes, lookups and range scans. At 320,000 rows/s two runs passed,
with 107 to 114, 22 to 25 and 29 to 33 ms.

## Searching a sorted batch

At 1.1M rows/s, searches were 35% of a node's Java samples. Nearly half of that went to the small runs, where each key
searched the directory and read a filter block by itself, although hundreds of keys share a page. Now the first and the last
key of a group bound the others' directory searches, and ten or more keys of one page read its whole filter.

The table has nanoseconds of CPU time a UUID key, in four shards of six runs and 5.5M rows each. The versions ran side by side, once, and found the same rows.

| Keys in a search | Before | After |
|---|---|---|
| 8,192, two passes | 2,126, 2,225 | 1,694, 1,748 |
| 32,768 | 1,886 | 1,139 |

A search now starts at 16,384 writes. Larger ones would hold up a scan or an install that waits for them. Reading and decoding one block a key
is two thirds of what remains. An install also searches and carries over recent writes twice before its commit, for which the shard's reads wait; that was
not timed by itself.

The memtable now merges its sorted runs four at a time instead of two. In three pairs of runs, publishing a row took 83, 59 and 88% as long
(medians of 578, 392 and 579 ns against 695, 663 and 655), and opening a range scan up to 15 µs more a shard.

## Opening a shard

We first planned to restore the bitmaps and then resolve the later writes before serving. That fails: a few seconds of random
writes touch every index page, so a new owner would have to download the whole index, 4 GB for 300M rows. Storing the bitmaps
more often does not help. Resolving each page when it is first read makes opening independent of the data's size, and the same
mechanism lets writes proceed while an index is not cached. The stored bitmaps shorten the background work that the first
install must wait for.

An install still carries visibility over by sequence, which reads 3 bytes a row and no key, and checks the live row count. A
row map from the executor would be about as large.

## Merge speed

`compare_with_peers.py --rounds 3 --repetitions 1`, seed 412, every output verified. The cells are the ratio to the fastest
peer, with the index included. These merges write an oldest run, so they build no filters.

| Huffman encoder | `deltas` | `runs` | `base` | `string-key` | `order-lines` | `inventory` | `narrow` |
|---|---|---|---|---|---|---|---|
| Our own | 4.18 | 6.16 | 4.13 | 3.33 | 3.25 | 3.24 | 7.66 |
| **The library's** | 3.93 | 5.93 | 3.26 | 3.59 | 4.19 | 3.40 | 7.88 |

Our own encoder took under 1.5% of a real executor's CPU time, and the differences above go both ways, so we removed it.
Building indexes takes 16% of that time. The output of `string-key` grew from 260 to 301 MB.

## Pool-related work on a node

**The target of a tenth of the merges' CPU time is missed: it is 40 to 56% in this workload.** At 400,000 rows/s a node spends
0.08 cores writing outputs to its cache, 0.04 receiving them, 0.04 on installs and 0.02 on jobs and requests, against 0.31
for the executor. Transfers alone are four times the target.
[Later measurements](pool-work-on-nodes.md#with-key-indexes-and-the-block-cache) separate the key searches, and try two alternatives.

## Key shapes that were not tuned for

One node with 40M rows in 4 shards took 150,000 rows/s of the sale's mix for 75 s, with all roles on one 8-core virtual machine. Every
answer was right. Each row is one run.

| Key | Bytes a row | Node CPU-s per million rows | Executor | Lookup p99, ms | Range scan p99, ms |
|---|---|---|---|---|---|
| UUID | 62 | 8.6 | 1.2 | 9 | 12 |
| Two UUIDs | 88 | 9.8 | 2.2 | 8 | 15 |
| Integer, timestamp, text and negative integer, descending | 21 | 7.2 | 1.0 | 8 | 17 |
| Meter and date, with 1,095 partitions | 11 | 6.9 | 0.7 | 9 | 16 |
| Two strings, with a common prefix of 204 bytes | 18 | 14.5, 15.7 | 3.3, 3.9 | 56, 74 | 85, 111 |
| The same, with the prefix skipped | 18 | 13.2 | 4.2 | 20 | 33 |

The long prefix missed the lookup limit, and the index was not the cause. The memtable's sort read all keys once for each 8 equal bytes,
on the thread that applies writes, for which reads wait. It now finds the end of a common prefix in one pass, which took that thread from
0.62 to 0.29 cores. The second run of the fifth row and the last row used the same machine, but their builds differ in other changes too.
