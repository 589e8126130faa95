# Shortening a storage node's failure and return

## Problem

A storage node killed at the flash sale's peak stalled its shards for 9 to 10 s, and its return raised write p99 to
seconds. The logs of one run, on separate machines at 240,000 rows/s, gave the parts:

| Step | Seconds after the kill, before | After the changes |
|---|---|---|
| Lease revoked | 5.5 | 3.1 |
| WAL read and fenced | 7.5 to 7.8 | |
| Last shard served | 8.6 | 4.2 |
| Longest write | 9.4 | 4.8 |

## The lease

A node may serve reads until its own timeout has passed, so no observer can revoke earlier, whatever it knows about the
process. Only the timeout itself can shrink.

| Option | Verdict |
|---|---|
| Revoke as soon as connections are refused | Unsafe: a firewall or a proxy refuses too. Not built |
| A timeout of 3 s for everyone | A node that is starved or paused for 3.5 s would lose its shards, which costs more than waiting for it. Not built |
| Renew twice a second, with a timeout of 2 s | 1 s faster than the next row, for twice the lease requests, and reads would stop during a blob leader's failover. Not built |
| The holder trusts a renewal for 3 s. Observers revoke then if it refuses connections, and after 5 s otherwise | Chosen. A wrong guess about the process costs availability only |

The price is that reads stop when a renewal takes over 2 s, where they used to continue for 4 s. The lease stores its
holder's timeout, because a node of version 0.1.0 trusts its lease for 5 s. A margin of 0.25 s was dropped before it ran: the
simulation's clocks differ in rate by up to 8%, which is all of it.

## Prefetching

The new owners were idle while the lease ran out. Placement is a pure function, so each knows its shards in advance. It now
reads the WAL up to the first empty slot and opens those shards. That cut the time from the revocation to the last shard from
3.1 s to 1.1 s. Nothing is prefetched while several nodes are suspected, because that more likely means a slow store.

The simulation has a fault in which a node suspects all others, alive or not. Removing any of the three conditions for using
a prefetch (an unchanged `log_start_slot`, all files still live, later delta files added) fails within 150 seeds. Its
check that no open file is deleted had to exempt a prefetched shard until it is served, since a prefetch pins nothing.

## The return

A returning process runs interpreted code. It received a sixth of all client requests as soon as it listened, and opened
each shard only after the previous owner had stopped serving it.

| Change, in this order | Worst second's write p99 | Lookup p99 |
|---|---|---|
| None | 4.5 s | 1.6 s |
| The node prefetches each step's shards, and the Java client ramps its share up over 30 s | 1.8 s | 0.24 s |
| Tables with few shards move first. The first move, with its class loading, had taken 1.3 s and stalled the busiest table | 0.5 s | 0.03 s |

Each row is one run. The last also had blob servers with twice the cores, on which the old code took 1.9 to 3.5 s.

## Result

Three alternating pairs on the same six virtual machines, in the layout of [the scale-out](scale-out.md#scale-out-results-as-published-at-d327972), at
240,000 rows/s. The node was killed about 65 s into the sale and started again 20 s later. No answer was wrong.

| | `1c7122a` | With the changes |
|---|---|---|
| Worst second's write p99 after the kill | 10.0, 8.8, 10.1 s | 4.8, 4.7, 3.9 s |
| From the kill until write p99 is under 250 ms | 21, 17, 19 s | 9, 8, 6 s |
| Worst second's write p99 after the return | 3.5, 1.9, 3.2 s | 0.52, 0.66, 0.47 s |
| Seconds above 250 ms after the return | 16, 14, 17 | 10, 7, 10 |
| Requests that the clients repeated | 1,562, 764, 1,365 | 25, 36, 37 |

Each move of a busy shard still stops its writes for a flush and two manifest swaps, which puts that second above the
limit. Flushing before the release, while the shard still serves, was not tried. Clients other than the Java one have no ramp.

## With the group log

`flash-sale.json` on 32 cores, with faults of 8 s. Each cell is one fault: the longest write and the longest read, in seconds,
against targets of 1.5 and 4. No write was refused and no answer was wrong.

| Fault | `c864c92`, multiplier 3.5 | `0f67d1d`, multiplier 3.8 |
|---|---|---|
| Stream leader paused | 1.65, 4.45 | 1.56, 4.33 |
| Stream leader killed | 1.25, 3.85 | 1.06, 5.86 |
| Another node killed | 0.66, 4.48 | 1.09, 3.58 |
| Blob leader paused | 0.63, 0.41 | 0.61, 0.54 |
| Blob leader killed | 0.33, under 0.25 | 0.27, under 0.25 |
| Blob follower paused | 0.65, under 0.25 | 0.30, under 0.25 |

The second build has a stream lease of 0.4 s instead of 0.6, resumes waiting queries 1 ms apart instead of 3, and has a node
lease of 2.2 s. They were not timed separately. The node lease went back to 2.4 s, because reads then stopped in a store outage of 2 s.

- A paused leader costs 0.5 s to detect, 0.06 s to claim and 0.44 s for its lease. The rest is the queued writes, on nodes that
  are then at 12 of 12 cores. A shorter detection was not tried, because leaders already change during a cold start.
  Storing the queued writes during the wait for the lease would hide most of that rest, and was not built.
- A read waits up to 3.1 s for the revocation, about 0.45 s for the catalog and the claims, and then for the replay.
- The 5.86 s was a range scan, while lookups took 3.5 s. A waiting query drew a delay of up to 4 s while many waited, and could
  sleep on after the others had resumed. That is fixed; whether it was this scan's cause is not known.
- In the 20 to 27 s after a node's return, write p99 was at most 115 ms, but range scans had 113 to 201 ms while shards moved.
  After a blob server's restart, write p99 was 515 ms: the cold process shares three cores with the other two.

## Fault runs and recovery times, as published at d327972

#### Results

Nine runs of `bench faults --duration-seconds 220` at commit `0b6740e`, on new seeds, each on a virtual machine with 8 cores.
With more than 4 cores a local cluster's storage nodes use ZGC, as deployed ones do.

| Runs | Faults | Checked operations | Answers among them | Violations |
|---|---|---|---|---|
| 9 | 678 | 15,970,252 | 118,170 | 0 |

### Recovery times

The longest time without a response to a write of all shards, in the promise check on separate
machines. Each fault occurred once.

| Fault | Target | Gap, s |
|---|---|---|
| Storage node killed and restarted; power loss; replaced | 15 s | 3.7; 4.1; 4.9 |
| Storage node paused; partitioned; without the store's responses | 15 s | 6.3; 6.8; 6.3 |
| Storage node with its clock an hour ahead | 15 s | 5.0 |
| Group split in halves | 15 s | 9.5 |
| Storage node sent SIGTERM and restarted | 15 s | 1.5 |
| Blob server power loss; paused; partitioned; replaced | 2 s | 1.0; 1.5; 1.1; 0.9 |
| Any fault of a scheduler or an executor | 2 s | At most 0.7 |
| Power loss of all servers, started again within 20 s | | 36 |

A node that refuses connections is taken over 2 s sooner than a silent one (timing).
Performance has the stalls at the flash sale's peak, and
[the journal](node-failover.md) their parts.
