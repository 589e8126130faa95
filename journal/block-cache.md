# The block cache

## Problem

Version 0.1 cached whole files and mapped each one. A table with 100,000 files reached the kernel's limit on mappings. A
file's key index could not be kept without its columns, so a node with a cold cache of 15% of its data took 2,000 rows/s. The
size was a flag, and did not follow the disk's free space.

## Design

Only this design was built. The table gives the reason for each choice; the alternatives were not timed unless it says so.

| Choice | Alternative | Reason |
|---|---|---|
| One file of slots, mapped once | A file or a mapping for each object | The mapping count is constant, and overwriting a slot costs 0.17 ns a byte against 0.55 to 0.96 for [a new file](pool-work-on-nodes.md#roofline) |
| Blocks of 32 KiB | 256 KiB | The size that came out of the [endurance runs](endurance.md#why-lookup-p99-rose), where it was timed only together with two other changes |
| A hit reads the mapping without a lock, and then checks the file's removal count | Pinning a slot | A key search makes three or four small reads, and a pin would add a contended write to each |
| One writer thread | Locks | The allocator, the tables and the file then need none |
| A queue and a byte limit for each purpose of a download | One queue | A lookup must not wait behind a scan, an install or the warm-up |
| Descriptors that are never synced | A journal | Each block has a checksum that is verified before its first read, so a crash only loses blocks |
| Indexes outrank columns | One eviction order | Every written key reads an index, and only queries read columns |

## What failed on real processes

The commits record these faults. Their runs' reports were not kept, so the table has only what each commit states.

| Commit | Fault | Change |
|---|---|---|
| `705849d` | Random keys read all indexes in a cycle, so a clock misses every block once they exceed the cache | Resident indexes stay while they are in use, and the excess passes through the columns' slots |
| `6c8cead` | With 18 GB of files and 8 GiB of memory, range scans replaced the whole page cache every 30 s. Each written key then cost a serial disk read | Columns that are read once use direct I/O, and a batch announces its index pages together |
| `7db73e2` | The JVM reports a fault in a truncated mapping late, outside the read's `try` block | Marker bytes detect a skipped copy, and a native call then raises the error |
| `1d38b0d` | After a takeover, 512 range scans and a resolver for each shard took all processor time and filled the heap, so the node never became warm | `ConcurrencyLimit` |
| `996c917`, `d5331e4` | Each waiting snapshot grew by 350 bytes for every write, so a few hundred exhausted the heap within seconds | A query that would queue for long is refused with a retry-after. That also refused a lone scan on a slow node, so the first 16 in a queue now always wait |

## A node with 300M UUID rows

The node had a 4-core virtual machine to itself, with half of its 16 GiB taken by a file in memory. Its files were 18 GB, of which
4.4 GB are key indexes, so even the indexes exceed the page cache. Another machine ran the blob servers with 20 ms of latency, the
executor and the generator. The network between them carried about 100 MB/s. Each row is one run of 120 s at 40,000 rows/s, 200
lookups and 40 range scans a second, whose answers were not checked. Cells are p99 in ms.

### With every file cached

| Build | Whole-table aggregates a second | Write | Lookup | Range scan | Aggregate |
|---|---|---|---|---|---|
| Before, with a heap of 2.5 GiB | 0 | 119 | 22 | 119 | |
| The same | 5 | 26,837 | 15,286 | 21,840 | 201,589 |
| Queued aggregations, compact overlays and parallel column reads, with the default heap of 4 GiB | 5 | 139 | 60 | 598 | 25,887 |
| And probing instead of searching, and overlapped index reads | 5 | 111 | 15 | 76 | 364 |

The changes of a row were not timed separately.

- **Aggregations piled up.** The first needs seconds, so dozens read the same blocks at once. They finished after the hidden row log had
  lost their sequences, so no summary could be corrected. Their snapshots' overlays, at 104 bytes a write each, took the tenant's share of the
  heap, and its writes were refused. Equal aggregations now run in turn, an overlay is two arrays and a hash table, and the newest
  snapshots are revoked first. In the third row the queue needed 70 s to empty, and in the fourth 20 s.
- **A range scan read its columns one after the other**, about 100 direct reads for 100 rows of 16 shards. They now run on one
  thread for each file.
- **Range scans searched other requests' writes.** A scan probed the memtable only for twice as many rows as there were unsearched
  writes. Frequent aggregations keep that count low, so scans searched the rest inline, with a disk read for many keys.

### With a cache of a quarter of the data

Such a cache holds the indexes and almost nothing else.

| Build | Write | Lookup | Range scan |
|---|---|---|---|
| Whole blocks | 5,706 | 1,700 | 24,084 |
| Single pages, and whole blocks for one miss in 16 | 102 | 51 | 95 |

The node took the write rate in both. With whole blocks, a range scan downloaded about 2 MB for 100 rows. That filled the network, which the
log shares, and every block was written to the disk and evicted unused. `UncachedRanges` cut the downloads of queries from about 80 to 26 MB/s.

Five whole-table aggregates a second do not work with this cache and network: the node still took its writes, with a p99 of 11 s, but
finished no aggregate. Their two columns are 750 MB, which must come from the bucket.

## Takeovers

An install must first resolve every page of its shard, which needs the shard's whole index. So a new owner's backlog grows until the indexes have
arrived. With a bound of 2M rows, the first build refused writes from 35 s until 150 s after the kill. One thread resolved the pages,
and searched every deferred key in every run. Resolution now tests the Bloom filters first and may use three quarters of the processors,
checkpoints are twice as frequent, and opening a file fetches its estimated metadata size instead of 256 KiB. With the default
bound, the backlog has room for over three minutes at this rate.

At `2cd65ad`, after 30 minutes of load, a new node with an empty cache served all 16 shards 8.3 s after the kill. It had caught up with the overdue writes after about
40 s and with the lookups after about 60 s, and had its indexes after about 75 s. Its first install came after about 140 s, at a backlog of 7M rows. Range scans and
aggregates lagged for over three minutes. This is one run, and its answers were not checked.

## The 30-minute runs have no report

The kernel killed the generator in the final check of both runs. It held over 16 GB, on a machine that also kept a blob server's files in memory. So the
latencies over 30 minutes are unknown, and no answer at 300M rows has been checked. Next time, give the generator its own machine.

The progress logs show that the node with a full cache kept up with the writes and the queries. With a cache of 4.9 GB and no aggregates, queries fell 2% behind near
the end, when the indexes had grown to 5.2 GB.

A restarted node with a full cache then ran for 120 s on the aged files. Its p99 was 64 ms for writes, 14 ms for lookups, 28 ms for range scans and 656 ms for aggregates.
