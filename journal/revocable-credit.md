# One revocable room in place of credit and overcommit

## Problem

A leader could log rows on three grounds that did not know of each other: a shard's credit (80% of the tenant's headroom, divided by recent rows), a grant (judged against all of the headroom), and,
for a silent owner, the room (all of it again, for each stream). So [concurrent tenants](bugs/concurrent-tenants-fill-takeover-reserve.md) passed the admission limit, and a silent owner could get 1.8 times its
headroom from one stream. The silent owners of a stream also shared one room, which [stalled writes after an outage](bugs/writes-stall-again-after-outage.md).

## Options

Only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| What does the owner issue? | One room for each shard, against which the leader counts all that it has logged for the owner. It needs no weights, and no timer that declares an owner silent | Credit for each shard, subtracted in the owner's admission: idle shards hold 30% of the headroom, and a silent owner still needs a pooled room |
| In which unit? | Rows and backlog bytes, with the shard's cost of a row | Half of the bytes for rows and half for their size: it wastes half, and a narrow table's room does not cover a wide table's rows |
| How does a grant get the space? | Reserve, report lower rooms, judge again with the overcommit in the answer | Waiting until those rows have arrived: a slot's latency more. Counting a demand at the leader: covers only its own stream |
| Several streams | Equal parts | Parts by recent rows: each change rewrites the stored room of every shard |

A write within the room costs what it did. One above it costs a round trip and a full fetch more than before, and up to about 0.3 s if it needs another stream's part. Fewer writes need a grant, because
a quiet shard had credit for 0.3 / N of the headroom among N shards.

## What the property test found

`CreditTest` lets up to six tenants of three streams write to two owners, and kills one. The first version failed 3 of 300 seeds, and the second 1 of 300. The third passes 600.

- A leader confirmed a lower room before its slot was stored, and then died. Its successor used the former room, which the owner had given to another stream. A response now says when that is possible.
- The leader kept the overcommit as a list of its own slots, so a new leader told the owner that none was in flight. It is now the shard's total minus what the owner has received.

## Scaled-down sale

Three nodes on six shared CPUs took 12,000 rows/s, and the busiest was killed at the peak. Latencies on those CPUs are noise. Each cell is one run, and no answer was wrong.

| Row bound | Refused writes before | After |
|---|---|---|
| 60,000 | 0 | 0 |
| 36,000 | 683; 6 | 8 |

## Open

- A stream whose leader is unreachable keeps its part. Writes of other streams that need it wait, and are not refused.
- A shard that its owner opens again keeps its former room until it is served.
