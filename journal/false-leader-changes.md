# Changes of leader without a fault

## Problem

On 48 machines the leader changed in the first seconds of load in [3 of 7 runs](time-at-full-size.md).

## Cause

Three nodes with 192 shards and 48 writers ran that workload's first phase on two cores. A temporary watchdog sampled the stack of every
network thread and event loop that took over 250 ms to run a task. The leader changed in 3 of 3 runs, just after the first queries.

The guess had been the leader's loop. It stalled too, but not just before a claim. But short queries run on network threads, and the first one that reads a
base file loads Zstandard and links its functions. On the leader that took 0.55 to 1.7 s, with 0.06 to 0.12 s of CPU, and the node's other network threads waited for that class.
A heartbeat needs one of them on the leader and one on the follower, and any one of 47 followers could claim.

## Options

| Option | Verdict |
|---|---|
| A longer timeout | Lengthens every failover. Not built |
| Load the library at the start | Built. It removes this stall, also from the first lookups, but no other |
| Keep requests off the network threads until they are compiled | The first read of a base file can come at any age of a process. Not built |
| A second listener for heartbeats | One more port to configure. Not built |
| Ask the leader's [witnesses](lease-witnesses.md) before a claim | Built. The leader calls them ten times a second, from a thread that runs no request. A follower asks from its third tick of silence on, so a real failure is detected as early as before |
| Answer heartbeats ahead of the loop's queue | Built, for a leader whose queue grows faster than the followers' timeouts. It was seen only in the simulation |

## Result

With all three, the leader changed in 0 of 3 runs, which alternated with the others. Network threads still stalled for up to 2.8 s on those two cores. The changes were not run
separately, nor on 48 machines.

A node that alone gets no response from the leader now claims after 2 s instead of 0.5 s, and so does any node if no witness answers. A refused call needs no witness.
