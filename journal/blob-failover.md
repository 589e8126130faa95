# A blob server's failure and return

## Problem

A returning blob server caused refused writes in two of three flash sales, with a write p99 of up to 5 s. A paused leader
stalled writes for 1.4 s at a lighter load, against a target of 1.5 s.

Unless stated, the runs below use `bench blob --server-cpus 0,1,2 --warmup-seconds 60 --wal-rate 150 --wal-burst 1
--wal-bytes 900000` on virtual machines with 8 cores: 375 MB/s in and 240 MB/s out, which keeps two of the three server
cores busy. Variants alternate on one machine. The WAL PUTs are not hedged, and include 20 ms of added latency.

## The return

A restarted server received a third of the requests and replicas at once, while its code was still interpreted. Clients and
peers now raise its share with the square of the time, over a minute (`SlowStart`). A client selects that share by the key's
hash, so a read still tends to reach the server that has the body. A synthetic warm-up before joining was not built: it would
lengthen the time with only two servers.

| The minute after a killed leader restarts | WAL PUT p99, ms | Slowest, ms |
|---|---|---|
| Full share at once | 342, 182, 229 | 1,368, 1,414, 1,817 |
| Slow start | 107, 63, 118 | 300, 191, 275 |

## The stall

Peers took 0.7 s to give up on a silent server and clients 0.75 s, although Raft starts an election after 0.35 s. Both now take
about the election timeout. A false alarm costs only a repeated request.

| Fault | Slowest WAL PUT, s |
|---|---|
| Paused leader, before | 1.64, 1.59, 3.56 |
| Paused leader, after | 1.14, 1.93, 0.99 |
| Paused follower, before | 0.96, 0.98 |
| Killed leader, before | 0.58 to 0.84 in six runs |
| Killed follower, before | 0.29 |

In the run with 1.93 s, file transfers queued for 3 s, against 1.3 s in the others: the two remaining servers were slow to clear
what had piled up.

## Tuning that was removed

| Variant | WAL PUT p50, ms | WAL PUT p99, ms | File p99, ms | Server cores |
|---|---|---|---|---|
| `--dedicated-cpus` | 27.3, 28.5, 28.8 | 46, 52, 57 | 624, 236, 226 | 2.20, 2.38, 2.18 |
| Without it | 28.2, 28.1, 30.3 | 59, 55, 76 | 101, 99, 114 | 1.98, 1.97, 2.02 |
| Second follower delayed by 8 ms, on another machine | 36.4, 33.3, 24.4 | 75, 82, 70 | 191, 170, 70 | 2.25, 2.21, 1.43 |
| Without it | 36.5, 32.4, 26.0 | 81, 73, 44 | 260, 152, 86 | 2.22, 2.25, 1.80 |

Idle priority gained 3 to 19 ms of WAL p99, about the spread between runs, and at least doubled the p99 of files. On a busy
host it had starved flushes until writes were refused. The follower delay is lost in its machine's drift. Both are in commit
`28d55a9`. The leader's wait for a burst of requests stays: without it, one of three runs had a p99 of 364 ms.
[thread-scheduling.md](thread-scheduling.md) later adapted that wait to one leader's slots, and gave transfers a nice value.

## Capacity

At 375 MB/s the servers wrote about 730 MB/s to their one shared disk: two copies, since these objects end before the third is
due. At 540 MB/s, about the load of 2M rows/s, WAL PUTs kept a p99 of 91 to 148 ms, but files queued for 4 to 23 s with only
2.0 to 2.3 cores busy. The disk is the likely limit; that was not isolated.

In one of those three runs a request failed after 10 s of retries, the last aborted by a probe. A client now aborts a silent
server's requests only if another server can take them. The tables above precede that change.

## With storage nodes

Three nodes took 200,000 rows/s, with all roles on one 8-core machine, through four pauses and two kills of 10 s in 240 s. Two
seeds ran on two machines, before the last change above. No write was refused and no answer was wrong.

| Run | Longest write in a fault | p99 of writes, lookups and range scans over all 240 s | Limits of 250, 50 and 100 ms |
|---|---|---|---|
| 1 | 0.71 s | 179, 28 and 46 ms | Held |
| 2 | 0.66 s | 281, 75 and 104 ms | Missed. Its later minutes were slow between the faults too |
