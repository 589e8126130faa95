# The log leader's work for waiting records

## Problem

One thread orders all records of a stream. Its time for one record grew with the others in flight, so one tenant could stop all:
[conflicting updates](bugs/conflicting-updates-stall-leader.md) and [a large transaction](bugs/transaction-reads-stall-leader.md) did.

| Walk | Cost before | Now |
|---|---|---|
| Earlier priorities, for each check | All priorities of the tenant | The record's own keys |
| Waiting statements, for each ended priority or extended chain | All of them | The direct successors |
| Waiting records, for each fetch, `OPEN` entry, withdrawal and slot of a full log | All of them | Those of the shards with new credit, those with an answer, or as many as fit |
| Waiting records, for each tick | All, in one task | All, in tasks of about 200, with equal parts for tenants |
| Writes since the snapshot, for each read of a transaction | Reads times hashes | At most two passes for each table |
| Writes since the snapshot, for a point statement | Every hash, up to 2 million | One probe for each block of 1,024 hashes or 64 records |
| Tombstone holds, for each ended priority | All of them | Only at a tick. The next statement continues an unused hold |
| A tenant's requests for reservations, for each timeout | All of them | One |

## Options

Only the chosen ones were built. The others were rejected by reasoning.

| Question | Option | Verdict |
|---|---|---|
| Waking | Coalesce the passes | Still quadratic for each pass |
| | Wait for the first conflicting priority | Its end wakes the whole queue |
| | **Wait for the last earlier one, found in a queue for each key** | Chosen. A hot key is a linked list |
| Ticks | Signal every event, and drop the periodic check | Deadlines, revocations, edits, repeats and timeouts would each need an index, and a missed signal is a hang |
| | **Keep it, in bounded tasks** | Chosen. A record whose priority is unchanged compares no key |
| Conflict window | A map from each hash to its last slot | Eight times the memory, and a cache miss for each row of every feed |
| | **A Bloom filter for each block, built by the first search** | Chosen. A table without statements pays nothing. Under 2% of other keys pass a filter in its test |
| A full log | Round robin by record | A tenant with small records gets one for each 50 MB of another |
| | **Self-clocked fair queueing by bytes** | Chosen. New records no longer pass the queue either |
| Fetches | Equal parts at the leader | It does not know a shard's tenant, and a section is indivisible |
| | **The owner sorts its positions** | Chosen. It costs nothing while responses are complete |

## Runs

Real processes on a shared machine. All changes were measured together.

| Case | Before | After |
|---|---|---|
| 1,500 conflicting updates every 3 s, 16 CPUs: the other tenant's longest gap, and updates a second | 5.0 s, 35 | 0.7, 1.3 and 1.3 s, all 500 |
| The same on 2 CPUs, which the queries and the compiler saturate | 7.0 s, 51 | 4.5, 3.1 and 7.2 s, 71 to 122. The leader's loop took 4 s of 30 |
| `COMMIT` of 20,000 reads, 2 CPUs | 40001 after 28 s | Succeeds in 0.1 to 0.3 s |
| A takeover beside a saturated link to the store, 2 CPUs: the other tenant's gap | 13.0 s | 11.7, 24.1, 9.3 and 5.7 s |

The last case is not settled. 64 MiB of slots, their copies and their hedges congest the link, so that leases fail and leaders hand over.
A limit of one second of the store's measured rate, at least 8 MiB, is in `c2e69501`. It gave 15.8 and 8.7 s and more errors of the busy tenants, while the CPUs were
overloaded, and was reverted. It needs runs on idle CPUs.

## Queued statements and memory

Four simulation seeds without progress had [one cause](bugs/queued-statements-hold-leader-memory.md), and it was none of the suspects: not bulk
commits, the first chunk's credit or a node's small bound.

| Option | Verdict |
|---|---|
| A separate budget for evaluations after a conflict | One whose priority has expired waits in that budget, and blocks the next holder again. Queued statements still stop feeds |
| Drop the rows and keep the call | The transport and the sender's window hold the request until its answer |
| **Return the record, and hold its next request for a reservation** | Chosen. It costs one more transfer of a record beyond the window, and nothing within it |

Simulated, on 150 statement seeds that were changed to a leader's capacity of 32 KiB, six pending statements and evaluations of up to 1.5 s:

| | Failed seeds | Acknowledged statements in the others |
|---|---|---|
| Before | 16, of which 14 had no progress for two minutes | 995 |
| With all changes of this entry | 0 | 1,682 |

With only the capacity and the rate of statements changed, 200 seeds passed before and after, with 1,406 and 1,906 statements.

## What remains

- Slots commit in order, so an entry without rows still waits for up to 64 MiB that are already in slots. A takeover needs several such entries in sequence.
- New records reach the loop in order of arrival. Flow control bounds their number.
- Every fetch response lists all demands of its owner, and each slot and tick visits all shards.
- The second conflict of an `INSERT ... SELECT` visits all shards, for its tombstone hold.
- A statement with hundreds of keys passes most filters, and then reads the window since its snapshot once.
- A node's own window for records above 8 MiB has the same inversion as the leader's budget had: a queued statement holds it.
