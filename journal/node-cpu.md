# A node's busiest thread, and its CPU for each row

**Problem.** In `flash-sale-large.json`, nodes took 6.2 to 6.9 CPU-seconds per million rows, against a floor of about 0.7. The aim was 4.0, and
no thread near saturation at multiplier 13.

**Result.** The saturated thread is gone. **The CPU target is missed:** the changes below save about 2% of a node. The full sale at multiplier 13 took
6.28 CPU-seconds per million rows before, and 5.97 with all but the change to installs, in one run each on an AMD EPYC machine. Those builds differ in other changes too, and the first was overloaded at times.

## Method

The other figures are from 16 cores of a shared Intel Ice Lake virtual machine, with async-profiler on the nodes. There, similar runs took 4.6 and 3.8 node cores, while the host took 0.5 and 0 cores, so only
comparisons within one run count: a variant on one of two nodes, or a switch that follows the wall clock. The host took 0.07 of the 16 cores or less, unless stated.

| Operation on that machine | Time |
|---|---|
| A dependent load in 4 MiB; in 1 GiB of small pages; of huge pages | 111; 490; 337 ns |
| Waking a thread on an idle core: the waker's CPU time, the woken thread's, and the delay | 25, 27 and 121 µs |
| `cpuid`, which ZGC runs at each compiled method's first call after a phase change | 6 µs |

## One thread carried all requests of a client

The Java client had one connection to each node, and a node decodes small ingests and runs lookups on the connection's thread. At 300,000 rows/s a node, that
thread used 0.60 to 0.71 cores, and the other three 0.13 to 0.29 together. By extrapolation it needs 0.9 at multiplier 13.

| Option | Verdict |
|---|---|
| The client sends concurrent small ingests over three further connections | Chosen. It also spreads the reading of frames and the responses, and keeps queries from waiting behind rows in one socket |
| The node hands an ingest to another thread while the connection's is busy | Not built. It would help every client, but moves only 40% of that thread's work, for two wake-ups a batch |

A probe runs on the connection of the call that waits, so one dead connection is found as fast as before. Large ingests stay on the first connection, where a probe's
timeout allows for them. Two nodes on 8 cores took 600,000 rows/s, and the client changed its policy every 5 s:

| | One connection | Four |
|---|---|---|
| Seconds compared | 23 | 22 |
| A second's lookup p99, median and mean, in ms | 17.7, 23.8 | 13.0, 13.4 |
| A second's range scan and write p99, median | 28.7, 100 | 22.0, 90 |
| Cores of the busiest network thread: leader, other node | 0.49 to 0.70, 0.57 to 0.83 | 0.24 to 0.31, 0.48 to 0.52 |
| Node cores, generator cores | 4.26, 1.32 | 4.27, 1.36 |

On the other node, the first further connection shared a thread with the original one. A node assigns threads in turn when it accepts a connection, before it knows the load.
`flash-sale.json`, whose nodes have two cores each, was not compared. Further connections may cost it more wake-ups.

## Where the CPU goes

One node on 4 cores, with 50M rows and 516,000 rows/s, used 2.9 cores before the changes of the next section. It allocated 1.6 KB a row.

| Part | % |
|---|---|
| Key searches | 17.5 |
| Decoding, checking, encoding and admitting ingests | 15 |
| Other work of the network threads: sockets, gRPC and lookups | 16.5 |
| Publication | 14 |
| Log slots: the leader's loop and its PUTs | 10 |
| Downloads and cache writes | 6.5 |
| Collector threads | 5 |
| Range scans and aggregations | 5 |
| Installs and flushes, without their searches | 3 |
| Compiler, shard loop and the rest | 7.5 |

The kernel has 13% of these samples, and ZGC's method entry barriers 2%. In a loop on one thread, a row of `carts` takes 1.4 µs from its fingerprint to its
key search, and 2.0 µs in the node. The other 3.6 µs are per request, slot, query or file. That code runs with cold caches and branch predictors: an empty
stream took 7 µs. No method of ours has more than 1.1% by itself.

## Changes

The figures are percent of a node's CPU, old against new, from two nodes of one run. The node with the new code led the log, which adds to its ingests.

| Change | Before | After |
|---|---|---|
| Loops instead of streams for each ingest and publication: time in stream and collection libraries | 6.6 | 5.4, with the leader's own |
| The same: handling an ingest's message | 12.9 | 12.4, or about 11.9 without the leader's part |
| The install of a delta merge no longer searches later writes, which was up to four small searches: all searches | 10.9 | 10.2 |
| The same: preparing installs | 2.4 | 1.6 |
| A column is packed without a copy of its values | 3% of allocation | None; no change in CPU time |
| The keys of a search are prefetched before they are copied, in an overloaded run | 1.1 | 0.9 |
| A large log entry is copied once into its section, and no buffer grows for it | 1.8% of allocation | Not timed |

## What failed

| Attempt | Result |
|---|---|
| The JVM's default inlining limits, with class pointers aligned to 128 instead of 1,024 bytes | No row loop changed. The compiler still took 0.47 instead of 0.14 cores a minute into the sale, and that run was overloaded, while the host took 1.05 cores |
| Copying index sections in bulk and unmasking them afterwards | A search took 589 instead of 541 ns a row, together with the prefetch, which by itself changed little |
| Rehashing the memtable's index without a temporary array | 1.3 instead of 0.9% of the row loops' time |
| `-XX:UseAVX=2` without safepoints in counted loops | Within the noise |

## Pauses and waits

- **Safepoints** took 143 ms in 130 stops: 0.3 ms in the median, and 14 ms at most. Nearly all of that is the wait for a thread that is not running.
- **Entry barriers** take 30 to 70 ms of a node's threads in each collection, which runs every 1.4 s at 516,000 rows/s.
- **Threads wait although cores are idle** because work arrives in bursts: a fetch wakes all workers at once, and a slot answers all its writers. Network threads
  waited for 10% of their running time on nodes that used 53% of their cores, and for 42% at 73%. Two threads that slept and ran on two cores waited for nothing.
  We did not separate the effect of the kernel's placement of threads.
- **The compiler** saturates a node for 8 to 15 s if the sale starts 10 s after the load does, and raised the lookup p99 for 3 s after 20 s. A node that rejoins at the peak is as cold.

## What stands in the way of 4.0

Each of these is an estimate from the profile, and none is built.

| Step | Saves, % |
|---|---|
| Resolve visibility only for the pages that a scan or a merge reads, and let lookups and range scans take the newest row of a key | Up to 15 |
| An S3 client on the network threads | 4 |
| Reuse the temporary arrays of decoding, sorting and installing, a fifth of all allocation | 3 |
| A memtable that keeps the logged bytes ([ingest-cpu.md](ingest-cpu.md)) | Up to 5 |
| Fetch a range scan's columns only for the rows that the coordinator keeps | 1 to 2 |
