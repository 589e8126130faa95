# An independent check of the promises

## Problem

The benchmarks and the simulation were written together with the code that they check, so they can share its wrong
assumptions. The checker in `tools/promise-check` was written from the documentation and the Python example alone, and
speaks only Flight SQL. [docs/guarantees.md](../docs/guarantees.md) has the promises, and [docs/results.md](../docs/results.md#faults) the latest result.

## Design

| Choice | Alternative | Reason |
|---|---|---|
| One writer per key, with one batch outstanding | A general linearizability search | A key's states are ordered, so checking is linear: about 14M returned rows in 2 to 3 minutes on 2 cores. Shared counters cover contention |
| Single-shard tables for the snapshot check | Reimplementing the shard hash | Each row gives an interval of batch numbers, and the intervals must intersect. No knowledge of the product is needed |
| `counter = counter + 1` as the update | Idempotent updates | A statement applied twice or lost changes the answer |
| One reader fixed to each node | A client that fails over | Failover avoids the paused or partitioned node, which is the one that could answer stale |
| 3% of write attempts time out within 30 ms | Waiting for faults to cause retries | Retries race their originals throughout the run |
| A monitor with its own thread for each node | Gaps between the load's writes | A writer that picks the paused node waits for its own timeout, so its gaps measure the client |
| Sequence numbers read from the live base files | The nodes' install counters | A second install must put one sequence number in two files, and a stale one must restore a dropped number. The counters come from the code under test |
| A fifth of write attempts wait 40 s | One timeout of 4 s | With 4 s, the client had left before a rejoining node sent its error |

Earlier runs used the load's gaps and the single timeout. The other alternatives were not built.

## Runs of version 0.1.0

The first two used 13 virtual machines, and the others 12. The limits on gaps were set before the third run and have not
changed.

| Commit | Load | Acknowledged writes | Checked rows | Delayed duplicates | Wrong answers | Other violations |
|---|---|---|---|---|---|---|
| 074a6d5 | 24 minutes | 267,373 | 27,952,421 | 44,005 | 0 | 9 errors that are not retriable |
| 53ab87d | 20 minutes | 215,343 | 23,356,393 | 37,391 | 0 | Writes stalled by one blob server's clock |
| dfdb4be | 16 minutes | 157,251 | 17,470,157 | 26,694 | 0 | A gap of 25.6 s while the group was split |
| e257eac | 16 minutes | 162,944 | 18,516,361 | 28,122 | 0 | None |
| Before b97886f, storage and blob faults only | 8 minutes | 71,850 | 8,021,292 | 11,728 | 0 | None |
| 0b6740e | 37 minutes | 410,735 | 39,335,125 | 67,581 | 0 | None |

The first run also replaced a blob server's machine and emptied a storage node's disk under load. The second replaced a
scheduler's and an executor's machine but did not start the roles on them, and emptied the storage nodes' disks only after
the load. The third replaced a blob server's and a storage node's machine, and its job burst did not start, through a wrong
heap option. The fourth replaced a machine of every role. In it, the step that ends one blob server's partition reported a
failure, so that partition may have lasted 26 s instead of 10, and all later faults began about 9 s late. The fault file
has the actual times. The last run had the shorter lease and prefetching. Its load ran for 19 minutes without a fault between
two groups of faults. The nodes' counters of rejected results were read only after the power loss of all machines had reset them.

## Findings in version 0.1.0

**`INTERNAL` from a node that rejoins (fixed).** A node whose lease was revoked during a pause or partition stopped its
gRPC executor while its listener still took calls. Eight requests got `RST_STREAM` with `INTERNAL`, which clients do not
retry. A ninth had an unexpected error in the same second, and its message was not recorded. The second run had six
rejoins and no such error. A rejoin still logs `RejectedExecutionException: event executor terminated`.

**One blob server's clock stalls all writes (fixed).** With its clock an hour ahead, the server refuses
signatures with 403. The store client treats that as final and does not fail over, and the WAL repeats the slot on the
same server. All six tenants stalled for the 15 s of the fault, and merges counted failures. The same fault in the first
run failed merge attempts but left no write gap of 4 s; the reason is not known. The checker then set no limit
on gaps, so its report said `passed`; the stall was found by comparing the gaps with the fault times. The store client now
tries every endpoint before it accepts a 403. It looks at the status and not the error code, because a HEAD response has no
body. In the fourth run, the longest gap with each server's clock wrong in turn was 0.3 s.

**A split group stays unavailable (fixed).** When two halves of a group could reach the store but not each other, every
lease stayed valid and no shard moved. A request that needed both halves failed for the whole 25 s. This was the first
finding of the gap limits. Members now record broken links in the catalog and move the shards to one side: 10.7 s in the
fourth run.

**An executor's clock counts against healthy jobs (mostly fixed).** With its clock an hour ahead, an executor kept taking
jobs, and every 403 counted as a failure of the job. Within 12 s one job had four. No answer was wrong, but a longer fault
would have quarantined jobs. An executor that is denied on its first request is now avoided instead. In the fourth run, the
three nodes whose logs survived counted 2 such failures, against 55 in the third.

**An internal error on a rejoin (fixed).** In the third run, three nodes logged a failed SQL request with
`RejectedExecutionException` when they rejoined. No client saw it, because all had timed out. Such requests now get
`UNAVAILABLE`, and the fourth run, with longer timeouts, had no other error. gRPC still logged the exception, until
the node began to ignore the end of a call whose socket it has closed. Three rejoins in the last run logged none.

## Statements

The last run above passed while retries lost rows: it sent only statements whose second evaluation equals the first. The
`statements` command adds scenarios whose expected result is known while they run, so a record holds only verdicts.

| Choice | Reason |
|---|---|
| SQLite as the reference of random statements | Subqueries on the statement's own table have no simple model |
| Up to three attempts at once, and a fifth of them cancelled after 2 to 400 ms | A healthy cluster then has partial attempts all the time |
| A round ends at its first violation | Its tables no longer match, and every later step would report the same defect |
| Loads start both before and after the upgrade | A shard with producers of version 1 takes no direct append for 25 hours. The first run on 16 nodes missed that path for its first five minutes |

On d327972, 150 s of the scenarios `writes`, `time-keys`, `anonymous-updates`, `many-producers` and `large-statements` on a
local cluster without a fault gave 25 wrong results and 171 unexpected errors.

## Findings in the group log and the statement layer

A first pass on 16 virtual machines, with an upgrade from d327972, checked 222,000 answers. Its records were not kept.

| Finding | Found by | Fix |
|---|---|---|
| A partitioned node resolved a reused table name from its stale catalog | `reused-names` | 9ec47d6 |
| Retention trusted the clock of one node | The first pass | The earliest clock of a majority; its test came with 090da4d |
| A group split in halves was unavailable for all 25 s, with 51 leader terms | The monitor | d1a98bc |
| Stream leaders replaced each other without a fault under statements of 40 MB, with gaps of 11 to 16 s | The monitor | e404b62 |

The later runs had 24 machines and one schedule of 16 minutes, which [the results](../docs/results.md#faults) describe. Store
latency and throttling came from a proxy in front of each blob server, because the servers have no flag for throttling.

| Run | Heaps | Checked answers | Wrong | Other violations |
|---|---|---|---|---|
| 1, at 19f05bf | Default, then 2 GB | 623,528 | 0 | Queries stalled for 15.3 s in the split, and three times without a fault, for up to 8.0 s. Writes stalled for 2.0 and 2.1 s on a silent blob leader. Three repeats were refused at the bound |
| 2, at 1fc901c | 4 GB, pre-touched on half of the nodes | 678,315 | 0 | Queries stalled three times without a fault, for up to 6.1 s, and writes once, for 2.1 s. One query was refused on a cold cache |
| 3, at ab93ccb | Pre-touched on every node and blob server | 642,178 | 0 | A partitioned blob leader stalled writes for 2.9 and 3.1 s, and queries for 4.0 s. A rejoin stalled writes for 4.7 s and queries for 5.3 s |

In the first run, token files had the wrong mode. The tenant deletions, the requested merges and the samples of files therefore
ran only in its second half, and the report's merge gap of 530 s and one failed thread say nothing about the product.

| Finding | Found by | Fix |
|---|---|---|
| **A lost write.** With a version column, one filter served a whole round of writes before any was admitted. A large write could then be refused at the bound, after a small one had lost its row to it and was acknowledged | Reading; a scripted test reproduced it | 090da4d |
| **A repeat changed a new table.** An attempt committed its record and stalled. Another completed the statement, and the client replaced the table. The first then found its table dropped, evaluated the statement again and applied it to the new one | Reading; then 4 of 3,000 simulated seeds | 090da4d |
| The repeat of an `UPDATE` from before the upgrade had no record, so it was refused at the bound, and otherwise stayed `UNAVAILABLE` | Run 1 | 090da4d |
| In a split, all shards moved to one half and 2 s later to the other, because the choice changed while the reports arrived | Run 1 | 49777bb; the gap fell to 13.6 s |
| Writes resumed 0.5 s after queries when the blob leader fell silent | Runs 1 and 2 | 8fc399d caps the backoff; the cause was inferred from the timing, not traced |
| The catalog poll compared the CRC32C of an object that ends with its own big-endian CRC32C. That has only 65,536 values | Reading; 2M random bodies gave exactly that many | 9be290a |
| A delayed tenant deletion could delete a later tenant of that name, because it compared wall-clock versions | Reading; not reproduced | 9be290a |
| One node froze for seconds within two minutes of its start. In run 2 the collector logged no allocation stall, and in each gap only nodes without a pre-touched heap missed a metrics sample | Runs 1 and 2 | None. The deployment guide prescribes a pre-touched heap, and run 3 had no such gap with it |
| A small range scan was refused on a cold cache | Run 2 | 2137340 refuses only behind a long queue |
| Nodes reported less backlog than the manifests, just after a restart, because shards that were still replaying counted as owned | `bench faults` | b1825a2 |
| With the blob leader partitioned, the new leader was elected after about 1.3 s, but answered that it reached no majority, and clients took it for silent | Run 3 | **Open.** The immediate 503 of 37bb0f9 is suspected, and was not traced |
| A shard that moved to a rejoining node was unserved for 3.5 s. Two killed nodes needed 15 s to start, longer than their recorded fault, so the limit without a fault applied. The run was not scored again | Run 3 | **Open** |

The two losses of data needed no fault of a server, and no black-box run met them: the checker repeats every refused write,
which hides the first, and the second needs a stall between two particular steps.

Read without a finding: the request ledger and its runs, the plan cache, the read barrier, stream changes, the block cache's
read path, and partition drops against flushes and merges. Tables of 0.1.0 also took partition drops, added columns and
swapped key column names before their first merge, with 1,377 comparisons against SQLite and no difference.

## Runs on one machine

The checker passed at 63109b80 while the bugs of repeats, subqueries and open calls existed, so it gained six scenarios and one on
open calls. `local_run.py` starts the processes and injects the faults. Each JVM has its default options, and `-XX:MaxRAM` and
`-XX:ActiveProcessorCount` give it the size of a small machine.

**Only a short run with one fault passed, and none had an idle machine.** Other work kept the 32 cores at the load averages below, so the gaps say little about
the product, and the gap limits are unverified for 0.3.0.

| Product | Nodes, bound, faults | Load average | Checked rows; scenario requests | Result |
|---|---|---|---|---|
| 63109b80 | 3, 30,000 rows, none, for 80 s | About 75 | 404,153; 5,554 | 194 wrong results. Every new scenario failed except `refused-versions`, whose bug 090da4d had fixed |
| 79cc3525 | 4, 30,000 rows, all 14 | 67 to 134 | 1,868,223; 78,668 | The first three findings below, and 5 gaps |
| 0c46ed35 | 4, 30,000 rows, the first 5 | 130 to 160 | 2,275,180; 73,134 | No wrong result or unexpected error. The fourth finding ended the run. 20 gaps, some in the fifth fault, which was not recorded |
| e24d09b4 | 16, the default, 7 | 130 to 250 | 1,657,648; 24,093 | No wrong result, unexpected error or exit. 27 gaps, and 24 times a node was not healthy within 90 s |
| d71e3d68 | 4, 30,000 rows, one killed node, for 70 s | About 80 | 345,213; 14,756 | Passed |

With 16 nodes, requests stalled for 27 s around the blob leader's partition, 96 s around the split, 23 s without a fault, and 160 s
around the outage of all servers. After that outage the blob servers kept missing each other's heartbeats and changing their leader. CPU
starvation is the suspected cause; it was not isolated.

| Finding | State |
|---|---|
| After a rename, `PARTLY_APPLIED` was not stored, so a later attempt applied the statement once the name had returned | Fixed |
| After a restart of all nodes, queries through one node hung for good; one `UPDATE` had hung since an earlier restart. Heap dumps showed a peer's stream that never received its first message | 46d42279 fixes the loss of that message |
| One repeat of a batch, 43 ms after its acknowledgement, was refused at the bound | **Open.** The owner had probably not yet received the batch from the log. 1,094 immediate repeats without a fault did not reproduce it |
| While tables were created and dropped, a rejoined node failed `/health` for 160 s and more | 072084a3 bounds that wait. Only the last run had it: its node was healthy about 29 s after its start |

Counting every `CANCELLED` as a violation gave false ones, on attempts with timeouts of milliseconds: the server resets a stream at its
deadline, which can precede the client's timer. It is a violation only before the deadline.

## Tests that changed since d327972

| Change | Verdict |
|---|---|
| `LimitsTest` runs its string queries and its streamed result under 8 MiB instead of 1 MiB | Weaker by that factor: a streaming query may now hold 8 MiB. The result is still five times the limit. The 1 MiB case remains for integer keys, three of its queries with six times the rows, and each operator must still fail |
| `LimitsTest` no longer tests the node's limit | Its class is gone. The `memory` module tests the tree that replaced it |
| Six safety rules were removed | Four belonged to the per-node log. Two of those have successors for streams, and two now guard only the recovery of version 1, which the simulation does not run and the upgrade in this check does. The two about a graceful move are no longer needed, because the next owner replays the stream. A partition drop does need that flush, and no rule said so; one was added |
| The checker accepted a refused repeat of a batch from before the upgrade | A real loss against 0.1.0, which acknowledged those. It is a violation again; see [weakened-tests.md](weakened-tests.md) |
| The checker's gap limits and timeouts, and the existing workloads | Unchanged |

## Wrong guesses

- Checking a copy of a live record reported 51 wrong answers, with the examples in its last 2 s. A write is recorded when it
  ends, so the copy lacked the writes in flight. The finished record had none.
- The freezes after a start were first blamed on allocation stalls in a small heap. They remained with twice the heap.
- A `DELETE` that matches no row was expected to leave no producer state, so that its delayed duplicate would delete a later
  insert. It did not, in 2,173 trials.

## What 0.4.0 added

The check knew nothing of the PostgreSQL protocol, ingest streams, writes above 64 MiB, slow links or one-way partitions.

| Decision | Chosen | Rejected |
|---|---|---|
| The checker of the new writes | The existing search for a commit order. A transaction is one step of a register in two tables, and a stream's batches are steps in a fixed order | The separate checker of an earlier independent test: 400 more lines for the same properties |
| The PostgreSQL client | psycopg, for a real driver's habits. A timer shuts its socket down, because it has no timeout | A client of our own |
| A lost connection | Before `COMMIT` was sent, the transaction counts as aborted | Counting it as unknown would accept a commit at disconnect |
| A stream's answers | Trusted to be complete only if all batches were sent, because pyarrow discards them after a failed write | |
| Slow links | One `htb` class, which nftables selects | `netem`, which the test machine's kernel lacks, so **no fault adds only latency**. A proxy would have to carry all traffic |

The rates and durations were chosen before the first run. [The runs](promise-check-runs.md#with-transactions-streams-large-writes-and-link-faults) have the results.
