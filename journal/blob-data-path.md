# Blob service and S3 client: the cost of a request

## Problem

At a high flash-sale rate, three servers share three cores for about 900 WAL PUTs a second of 120 KB, 300 other PUTs, and
350 MB/s of PUTs in all. The storage nodes are CPU-bound too, so the client's CPU counts as well.

All figures here are single runs on virtual machines whose hosts were busy with other work. The same build and load took
1.3 cores on one machine and 2.6 on another, so compare only within a row or table.

## Storing a body

A C program wrote and synced bodies one at a time on ext4 without a journal. CPU microseconds per body:

| Layout | 120 KB buffered | 120 KB direct | 1 MiB buffered | 1 MiB direct |
|---|---|---|---|---|
| New file, directory sync, unlink | 434 | 270 | 3,956 | 487 |
| Append to a segment | 203 | 143 | 532 | 187 |
| Overwrite existing blocks | 123 | **75** | 287 | **133** |

We chose one file per body, direct I/O, and reuse of released files: the cost of the last row without a segment's
compaction, since a header and not the file name says which body a file holds. Bodies are short-lived and of recurring
sizes, so a file to reuse is usually there.

Direct I/O rules out `sendfile`, and so does verifying every block before it is sent. Reading and verifying took 4% of the
servers' CPU under the full load, and CRC32C runs at 25-40 GB/s, so we did not build a `sendfile` path.

Only a majority of replicas is written at once, and the rest after 60 s. That removes a third of the writes for every
body that is deleted sooner, and a PUT is still acknowledged with two synced copies.

## Where the servers' CPU goes

From the table above, the disk writes need about 0.25 cores; we estimated as much again for socket copies. We expected
bytes to be the cost and were wrong: WAL and manifest PUTs alone took 1.3-2.6 cores, and adding 240 MB/s of files in each
direction made only about a third of the profile. The profile is flat. A PUT wakes about 18 threads on three servers, and
each wake-up is expensive in a virtual machine. Under the full load: event loops 43%, small writes 20%, large transfers'
disk I/O 13%, Ratis 15%, compilation 8%.

| Change | Before | After |
|---|---|---|
| A log entry at most every 4 ms instead of 2 ms | 1.56 cores | 1.27 cores |
| Less inlining, measured 30-42 s after the start. The compiler had taken 48% of the three cores | WAL p50 50 ms, p99 211 ms | 40 ms, 116 ms |
| First-tier compiler only. Not adopted: no clear gain, and slower code for good | 2.70 cores | 2.53 cores |
| Serial collector. Not adopted | 1.27 cores; 2.63 on the other machine | 1.37; 2.49 |

The inlining row used `MaxInlineLevel=5`, `FreqInlineSize=80` and `InlineSmallCode=800`; the servers now have
similar limits. Last-in-first-out thread pools and merged flushes on peer connections were not measured by themselves.

The goal of a WAL p99 a few milliseconds above the added 20 ms at the full load was missed by far. On both machines the
servers kept up with the full load only with WAL latencies of seconds at p99. Part of that was queueing for the benchmark
client's 64 conditional-write threads, since raised to 256 and not measured again.

The distance to the roofline is per-request overhead, so fewer and larger WAL objects help most.

`--latency-millis` delays each request with a timer after its body has arrived, so the delay adds to the real work.

## Second pass: three times the ingest

The target was 600 WAL PUTs a second of 50-400 KB, six at the same instant, beside 400 MB/s in all: 20 + 2 ms at the median,
20 + 10 ms at p99, and 0.5 ms of CPU per small PUT. **All three were missed.** [docs/blob-service.md](../docs/blob-service.md)
has the result. `bench blob` now sends that mix. In three alternating pairs with its default load, the median went from 34.0,
31.4 and 53.3 ms to 29.0, 29.6 and 28.3 ms, and the servers' cores from 2.22, 2.16 and 2.47 to 1.69, 1.80 and 1.63. The third
old run probably measured the host. The p99 did not clearly change: 62, 58 and 122 ms before, 54, 58 and 79 ms after.
WAL PUTs alone take 1.2 ms of CPU each.

The host's speed drifted: one build took 28.4 ms and, minutes later, 36.5 ms. Three methods were usable, and each row below
names its own: alternating runs; two clusters side by side on one machine; and one flash sale in which the variant changed
every 2 s. The last favours a variant that defers work to the next one.

### Roofline

A C program on the same kind of machine, with a warm loop and direct I/O:

| Operation | Time | CPU |
|---|---|---|
| 4 KiB write and sync | 0.14 ms | 48 µs |
| 200 KB write and sync | 0.18 ms | 58 µs |
| 1 MiB write and sync | 0.29 ms | 64 µs |
| 4 KiB write and sync beside three loops of the row above | 0.83 ms; 1.6 ms and p99 7 ms on the machine of the flash sale | 63 µs |

The virtual disk is one queue that all three servers share, at 2-4 GB/s. A WAL PUT needs two synced bodies, a sixth of a log
entry's three syncs, and four socket copies, which we estimate at 0.3 ms of CPU and under 1 ms of latency in all. The
servers' code does not run in a warm loop, though. It runs once per wake-up, on cores that three JVMs share: an `fdatasync`
took about 90 µs of CPU instead of 20, and checking a signature 65 µs. We take cold caches and TLBs to be the reason; we read no
hardware counters.

### Profile

Thousandths of a core over all three servers, with 360 MB/s in and 240 MB/s out, 75 s after the start. Segments were in;
the cache, the disk limiter and the burst delay were not.

| Threads | Kernel | User | Largest parts |
|---|---|---|---|
| Event loops | 643 | 445 | Socket writes 370, socket reads 190, copies into aligned buffers 90 |
| Large transfers' disk I/O | 186 | 152 | CRC32C 80 |
| Segment writers | 126 | 84 | Write 64, sync 52, CRC32C 29 |
| Ratis and batching | 144 | 180 | Log sync 56 |
| Compiler | 10 | 212 | |

Context switches and wake-ups were at least 17% of all samples. Timers in the same run gave a WAL PUT's median: 0.6 ms to
arrive, 5.7 ms until two copies were synced, and 10 ms to commit, which is half of the entry in progress and then its own. One
entry passes some 15 thread hand-offs and took 5.3 ms; 2.7 ms when the host was quiet.

### Changes

| Change | Method | Before | After |
|---|---|---|---|
| Segments with group commit, with the next two rows and Netty's native transport | Consecutive runs, first-tier compiler | 39.7 ms, 2.48 cores | 32.0 ms, 2.13 cores |
| Three hand-offs fewer in Ratis; no directory listing per append, which it does until the first snapshot exists | Profile | Listing 38, `blob-raft` threads 136 | 0; part of the 136 moved to the event loop |
| The follower that is not needed for the majority gets its entries every 8 ms | Consecutive runs | 2.26 cores | 2.18 cores, within the noise |
| A creation waits 2 ms for its burst, and other requests for the next burst | Flash sale, mean PUT | 64.7 ms | 58.2 ms |
| One large disk transfer at a time | Flash sale, two runs | 64.7; 56.1 ms | 50.6; 52.5 ms |
| Large writes in pieces of 256 KiB | Flash sale | 52.5 ms | 49.7 ms |
| 256 MiB of recent uploads in memory; about 60% of the bytes read came from it | Flash sale | 58.0 ms | 56.1 ms |
| Second-tier thresholds at a third, 60-80 s after the start | Side by side | 1.31 cores | 1.24 cores |

The flash sales ran at 840,000 rows/s beside builds that used the same disk, which was busy 77% of the time.

The first pass chose a file per body because released files are reused. In a real sale the sizes jump at its start, and
creating and unlinking files took 0.17 cores, with 1,100 discards a second on the machine's disk. Segments have one size.

### Not adopted

| Option | Result |
|---|---|
| First-tier compiler only (commit `52a00c4`) | **A wrong guess that we shipped.** The second tier took 35% of the CPU in the first minute, and a fully compiled run minutes earlier had been no faster, so we turned it off. Side by side after 130 s: 1.70 cores and 30.5 ms without it, 1.10 cores and 27.1 ms with it. The earlier comparison had measured the host |
| Separate connections and event loops for large transfers (commit `a15536c`) | 32.4 ms and 2.18 cores; 29.9 ms with those threads at nice 12, 29.6 ms under `SCHED_IDLE`. Runs without the split just before took 30.1-31.5 ms and 1.9-2.1 cores. In the flash sale, niceness gave 66.9 to 64.7 ms |
| Short scheduler slices, or `SCHED_FIFO`, for Ratis's threads | 36.1 and 38.0 ms, against 36.0 |
| One core per server | 1.61 instead of 2.01 cores with WAL PUTs alone, but 37 ms beside files, against 31 in an earlier run |
| Two event loops per server | 35.0 ms, against 35.6 |
| Shenandoah; Serial with a 16 MiB young generation | Side by side: p99 42 against 37 ms; 41 against 45 ms. G1 pauses 10-20 ms about every 10 s |
| The JVM's default inlining limits | Side by side: 1.31 against 1.26 cores |
| Huge pages for all memory | 2.15 against 2.25 cores, within the noise, and a setting of the machine |
| Preallocating the Raft log in 64 KB instead of 4 MB, whose large folios each sync scans | About 1% of the profile, but a disk that another program fills would stop the server within seconds |

The second row was later adopted: sessions had hidden the effect of priorities. See [write-latency.md](write-latency.md).

What remains is mostly the kernel's socket and disk work, and two sequential rounds of syncs. Untried: sending the body and
the log entry together, with a follower acknowledging the entry only once it has the body. That would hide the shorter round,
but it ties each body's holders to the log's majority.

### Memory

An endurance run had shown 309 to 342 MiB within an hour. Over 18 minutes and 330,000 PUTs, with the heap touched in
advance, the live heap stayed between 25 and 44 MB, direct buffers between 49 and 57 MiB, and anonymous memory went from 923 MiB
at minute 4 to 926. That shows no leak per request, but it is too short to exclude a drift of the earlier size. The heap and
the direct buffers have fixed limits.

## Third pass: uploads that queue

In `flash-sale-large.json` at multiplier 12, a merge's upload took 228 ms and a flush 246, against floors of 23 and 68. Downloads took 36.
The server wrote large bodies one at a time in pieces of 256 KiB. A piece took 0.9 ms on the busy disk, so all files together got about 300 MB/s, less the reads.

One server on three cores, without added latency, took a like mix for 10 s: 250 log PUTs of 700 KB a second, 70 files of 1 to 4 MB that are read back,
up to 8 files of 12 to 34 MB, and 72 reads of 4 MiB. Other programs used the same disk. Cells are mean / p99 in ms, one for each run.

| Variant | Small files | Large files | Log |
|---|---|---|---|
| Before | 122 / 452, 64 / 179 | 621 / 1,803, 383 / 1,011 | 7 / 22, 7 / 21 |
| Small files bypass the limiter | 40 / 134 | 418 / 846 | 15 / 51 |
| Writes of 1 MiB | 28 / 89, 38 / 111 | 151 / 342, 199 / 488 | 8 / 22, 8 / 25 |
| The same with two transfers at once | 23 / 76, 29 / 93 | 103 / 325, 143 / 347 | 9 / 28, 12 / 84 |
| **Writes of 1 MiB, and a second queue for files up to 8 MiB** | 21 / 55, 17 / 46 | 104 / 239, 83 / 197 | 8 / 21, 7 / 18 |

The pieces had saved 3 ms of a log PUT with three servers on one disk. That case was not measured again.

**A wrong guess: the page cache** (the commit "Keep the blob server's data files in the page cache"). Reads were a third of the disk's traffic, and buffered I/O removed
all of them: 2.1 GB fell to 0.01 in a short sale. At full size it shortened no upload and took 18% more CPU, so it was reverted.

## The client

The client took 9.5% of a storage node's CPU. Of a PUT's 7.8%, 5 were the SDK's pipeline (endpoint rules, marshalling,
interceptors, signing) and 2.8 the HTTP client, which wrote a body in 8 KiB system calls. A PUT now uses the SDK's endpoint,
credentials and signer directly and writes the body whole. Together with the last-in-first-out pools, 1,050 PUTs a second
went from 1.03 to 0.55 cores. GET and HEAD now take the same path: they were too rare for the
SDK's pipeline to be compiled, and took 3 ms of a node's CPU each. Listings and deletes still use `S3Client`.

Across machines, one lost packet stalled a node's WAL for 200 ms, and a lost SYN for 1 s; connections expired after 5 s, so
nodes opened several a second. Connections now stay for 5 minutes, and a conditional write is repeated after three times the
recent mean. Only two repeats run at once, since a slow store delays every write and more load would not help.

## Our code against S3 and the AWS SDK

Sources: the S3 user guide's page on conditional writes, and the SDK 2.59.7 source of `sdk-core` and `http-auth-aws`. The
rows marked "scripted" follow S3's behaviour as we know it and are tested against a scripted server only. Nothing was run
against Amazon S3.

| Behaviour | Our code |
|---|---|
| Over plain HTTP the SDK ignores `PAYLOAD_SIGNING_ENABLED=false` and hashes the body with SHA-256 | Signs the head alone, with the CRC32C header |
| With default settings the SDK asks for an MD5 trailer on every ranged GET. A test found this | Response checksums only where requested; a whole GET requests and validates CRC32C |
| The SDK retries on the same endpoint, and cannot retry a body that fails while it is being read | Its retries are off; `S3Retries` covers the whole request |
| A socket timeout does not end a blocked write | A probe, then an abort. A fixed timeout was rejected: it cannot tell a large transfer from a paused server |
| A conditional PUT can get 409 (scripted) | Retried with the same condition |
| `If-Match` on a missing key gets 404 (our service does the same; MinIO accepts the write) | A failed condition. `NoSuchBucket` stays an error |
| DeleteObjects takes 1,000 keys and reports failures inside a 200 (scripted) | Split, and only the failed keys repeated |
| A truncated listing page may be empty (scripted); keys sort by UTF-8 bytes | Follows `IsTruncated`; URL-encoded keys; the in-memory store sorts the same way |
| A range past the end is truncated, not refused | The length is checked |
| A 403 after a 500 says nothing about the first attempt | Reported as `UNAVAILABLE` |
