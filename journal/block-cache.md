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
| `996c917`, `d5331e4` | Each waiting snapshot grew by 350 bytes for every write, so a few hundred exhausted the heap within seconds | A query that would queue for long is refused with a retry-after |
