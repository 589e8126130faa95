# Replacing a leader or owner whose uploads stall

## Problem

A node counted as healthy while its small requests worked. With uploads of 16 KiB/s, a leader kept its term and stopped all writes, and an owner
kept its shards until their backlog refused writes.

## Options

| Option | Verdict |
|---|---|
| End the term after a timeout, which the record doubles | Any node may claim, the slow one too. A store that is slow for all still changes leaders, and reads stop if the edit itself stalls. Not built |
| Report the stall in responses, so that followers claim | A stream whose shards are all on the leader has no follower, and 47 nodes would claim at once. Not built |
| **Have a peer store a probe, and ask that peer to claim** | Chosen. It tests what the successor must do, needs no write of the slow node, and the leader serves reads meanwhile |

The age of a write comes from `RetryingStore`, and so covers slots, a recovery's writes, the index and the record, whether they hang, fail or are refused.

A probe alone does not prevent a storm: if the load saturates whichever node leads, an idle peer is always faster. Each handover therefore doubles the timeout. In
the simulation, 100 s in which every leader's slots take 6 s have at most two handovers.

Moving shards costs more than moving a stream, and adds load to the others. So an owner leaves only if its own probe is slow too, and half of the nodes
always stay. It leaves the member list as a drained node does. Isolating it would also have refused its clients, whose writes need no upload of this node.

## Limits

A probe has at most 1 MiB. An owner that stores 1 MiB within 2 s, but no larger file, [keeps its shards](bugs/upload-probe-misses-large-files.md).

The doubling bounds useless handovers, but does not prevent the first ones. On real processes whose links were all saturated, with writes 6 to 15 s old, a stream
was handed over three times in 45 s.

## Result

| Case, on real processes | Before | After |
|---|---|---|
| The leader's uploads get 16 KiB/s: longest time without an answered write | 58.7 s, the whole fault | 4.2, 4.1, 4.3 and 4.1 s |
| A node with such uploads is drained: longest time without an answered query | 47.3 s, the whole test | 3.6, 3.3, 3.3 and 3.3 s |
