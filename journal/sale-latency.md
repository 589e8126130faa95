# A node's latency and CPU in the large sale

**Problem.** At multiplier 12, `flash-sale-large.json` had a lookup p99 of 180 to 255 ms against a limit of 50, and the nodes used 6.8 CPU-seconds per million rows against a target of 3.5.

**Result.** Two causes of slow lookups are removed, and the store gets 8% fewer bytes. **The CPU target is missed:** the last full run at multiplier 12 used 6.7, and failed on its backlog,
disk use and latency.

## Method

Full runs had 32 cores. Temporary timers recorded each stage of a lookup by the second. *Local* runs had two nodes on four CPUs, a third of the load and 6M rows. Their host took between 0.01 and 1.4 of
those CPUs, so their latencies compare only where a variant changed every second within one run.

## Causes

| Observation in a full run | Cause |
|---|---|
| In the worst seconds, a log PUT and the leader's lease GET both took 600 ms, and lookups 350 | The block caches kept the machine at the kernel's threshold for dirty pages. The kernel then wrote 250 MB at once to the disk that the blob server shares. The lease of 400 ms lapsed, so reads waited for the store |
| An install's commit took 11 ms at the median and 101 at the p99, 41 times a second, in a run that lost CPUs to its host | It searched the keys that had arrived during the manifest swap, while the shard's publications and so its reads waited |
| The leader ran 278 to 356 minor collections, and the other nodes about 150 | It parses, serializes and stores all rows |
| The nodes used 6.6 cores at 0.96M rows/s and 7.3 at 1.20M, on different machines | That suggests about 4 fixed cores, for queries, log slots and merges, and 2.7 µs a row |

## Each change

| Change | Before | After | Measured by |
|---|---|---|---|
| The cache writes its oldest dirty blocks back, 2 MiB at a time | 200 MB in flight; 19 stalls of the disk above 200 ms | 9 MB; 4 stalls | One full run each, at multipliers 11 and 12. Its effect on the total bytes written was not measured |
| An install catches up after its swap, in the background | Commit p50 1.3 to 3.7 ms | 0.6 ms | Local: five runs before, one after, with less steal time |
| Key searches wait for 49,152 writes instead of 16,384 | 629 to 850 ns an integer key, 615 and 1,049 a UUID | 511 to 684, and 639 and 646 | `KeySearchBenchmark` with 16,384 and 65,536 writes, twice each. 131,072 gained no more |
| UUID text in 16 bytes instead of 31.5 | 287 bytes written to the store a row | 264 | Local, one run each. Encoding and decoding strings rose from 0.7% to 1.1% of the CPU |
| The leader reuses its section buffers | 0.73 GB allocated in 24 s | 0.65 GB | Local, where a section has only one or two entries. With 12 entries a test now allocates under 1.5 times the section |
| No `madvise` before the first read of a resident block | About 4% of a scan's CPU | | A profile's share |
| Replaced files leave the cache at their install | | | Not measured |

## Not kept

| Option | Result |
|---|---|
| Ingests decoded on threads of their own: the commit "Decode ingests on threads of their own" | Alternating by the second in a full run, the lookup p50 / p99 fell from 27.4 / 201 to 25.3 / 198 ms, and that of commits rose from 78 / 462 to 85 / 502. Locally lookups gained between nothing and 10% |
| G1 with a pause goal of 10 ms | 9% less CPU and no worse lookups in one local run, but with pauses of 11 ms about every second, at an eighth of the target's allocation rate |
| `-XX:ZAllocationSpikeTolerance=1` | 43 collections instead of 47 |

## What remains

- **Reads depend on the store.** A stall above 300 ms still stops them, through the leader's lease.
- **The profile is flat.** At multiplier 12, network threads took 2.5 cores, key searches and installs 1.6, publication 1.1, scans 1.0 and the collector 0.4. Encoding a row takes 170 to 190 ns in a loop and about 330 in a node,
  so cold caches cost about as much as the instructions. A row allocates 1.7 KB, and no site has more than 6% of that.
- **ZGC's entry barriers** are 2.4% of the CPU. Each ends in a `cpuid` instruction, which takes 5.4 µs on these virtual machines. Locally, a second with a collection had its slowest lookup at 20 to 40 ms, against 15 to 20 in others.

## Wrong guesses

- **Ingest on the network threads delays lookups.** It does, but little: under load a lookup waits about equally in each of its seven or eight hand-offs.
- **Writeback was excluded** in [thread-scheduling.md](thread-scheduling.md), at lower rates.
- **Key index misses.** The nodes read nothing from the disk.
