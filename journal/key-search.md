# Searching written keys through small leaves

## Problem

Finding the base file rows that writes supersede was a node's largest single cost in a sale: 18% of its CPU time. Each key
was encoded twice for its page, and then a block of 64 keys, 900 bytes of UUIDs, was copied, verified and delta-decoded.
A prototype for uniform UUIDs on the heap, without checksums, sorting or hiding, was seven times as fast.

**We reached a factor of about 2, not 7.** All figures are from a shared AMD EPYC virtual machine with a load average near
its CPU count. Equal runs differed by up to 40%, and the old code took about 1.6 times as long as on a quieter day.

## Roofline

Measured on that machine:

| Operation | ns |
|---|---|
| A random cache line of a mapped file, with overlapped misses | 18 to 23, also for each further line of a range |
| `MemorySegment.copy` of one line, without and after a loop that touches the lines | 150, 40 |
| CRC32C of 28, 124 and 900 bytes | 10, 20, 50 |

So the lines that a key reads count, and a block of 15 lines costs 270 ns whatever the code does. A UUID needs one line for
each large run's filter, one node and three lines of a leaf: about 130 ns. The rest of today's 800 ns is instructions, in a flat
profile: encoding the key 13%, copying it from the memtable 9%, the leaf search 9%, and no other part above 6%.

## Steps

`KeySearchBenchmark` times all of `searchWrites` in four shards of six runs and about 5M rows. The cells are nanoseconds a
UUID key for 16,384 writes. Each pair ran once, side by side.

| Step | Before | After |
|---|---|---|
| Leaves of 8 to 64 rows under nodes of 64 bytes, with one object for each search | 1,759 | 1,341 |
| Searches as arrays, one batched read for each step and file, one CRC32C for a whole filter, and a directory search that starts at the previous key's page | 1,341, from the pair above | 1,019, beside 1,706 for the old code |
| Heads relative to their leaf's fence, and one load for each step of the leaf search | 999 | 734 |

The last step was meant to save space: relative to their group, heads had made the output of `narrow` 15% larger.

The final code against the code before, three times side by side with swapped CPUs. It includes the memtable's radix
sort, which landed meanwhile; sorting had been 4 to 12% of the time. The last two columns are medians.

| Key | Before, 16,384 writes | After | 2,048 writes | 256 writes |
|---|---|---|---|---|
| UUID | 1,584 / 1,672 / 1,725 | 771 / 798 / 878 | 2,751 → 1,345 | 3,972 → 2,361 |
| URL with a prefix of 122 bytes | 1,712 / 1,796 / 1,743 | 963 / 599 / 1,066 | 2,454 → 1,406 | 3,630 → 2,297 |
| Region and UUID | 1,970 / 1,420 / 1,990 | 981 / 820 / 1,007 | 2,456 → 1,530 | 3,549 → 2,278 |
| Meter and timestamp | 1,626 / 1,496 / 1,399 | 809 / 599 / 826 | 2,324 → 1,181 | 3,587 → 2,316 |
| Random 63 bits | 1,336 / 1,518 / 1,455 | 707 / 595 / 719 | 2,127 → 1,151 | 3,038 → 1,862 |
| Consecutive integers | 1,408 / 1,264 / 1,154 | 750 / 736 / 726 | 1,986 → 1,237 | 3,317 → 2,487 |

A single search takes as long as before: 1,641 against 1,603 ns in one run of `KeyIndexBenchmark` with random integers. It reads
fewer lines, but waits for three misses instead of two.

### What failed, or was not built

- **A multiplicative checksum.** We expected a CRC32C call to dominate a section of 28 to 124 bytes, from one measurement of
  62 ns for 28 bytes. A repeat gave 10 ns, and our hash took 7.5% of the search against 3.5%. Sections keep CRC32C, plus their
  offset, so that a misplaced block fails too.
- **Reading the mapping in place, verified only on entry into the cache.** Later damage would give a wrong answer until a
  scrubber found it. Copying and verifying on each read costs about 12% of a search.
- **Interpolation instead of fences.** It needs uniform keys. Equal fences fall back to a binary search among leaves.
- **Keeping version 2's index.** Its blocks bound the gain. The price of a new version is that the pool rewrites every file after
  an upgrade, and that executors keep version 2's writer for older nodes. We did not measure the slowdown during that rewrite.

## Merges

`bench merge` on a third to a half of the default rows, in millions of rows a CPU-second. The first three pairs alternated, and the
others ran side by side. The builds differ in the [page encodings](sparse-columns.md) too.

| Case | Before | After | Output, MB |
|---|---|---|---|
| `narrow` | 13.11 / 13.56 / 14.04 | 13.79 / 14.55 / 15.69 | 40.2 → 43.1 |
| `string-key` | 1.90 / 2.11 / 1.98 | 1.94 / 1.98 / 1.98 | 150.3 → 151.6 |
| `inventory` | 3.51 / 4.17 / 3.51 / 3.64 / 3.45 | 3.28 / 3.51 / 3.70 / 3.33 / 3.70 | 151.1 → 151.8 |

## When to search

A smaller search costs up to three times as much a key, so searching every write at once would undo the gain. A shard
now searches about eight times between two scans, at most every 20 ms. Without scans it waits for 16,384 writes or a second, as before.
The effect on `bench isolation` was not measured.

## In a sale

One node with 10M rows took 177,000 rows/s of `flash-sale-large.json`, with every role on three cores. Each column is one run,
sampled for 40 s. The builds differ in other changes too, so only these parts are comparable.

| µs a row | Before | After |
|---|---|---|
| Searching written keys | 1.16 | 0.69 |
| Preparing installs, without those searches | 0.19 | 0.11 |

An install now searches the keys of many change log entries together: that was 12% of a preparation. Two streams over the hidden
sequences were 11%, and are loops now. Reading and testing the outputs' sequences is most of what remains. Live data takes 1.0% more bytes,
and the peak disk use was 3.67 against 3.40 GB, with a higher share of replaced files.
