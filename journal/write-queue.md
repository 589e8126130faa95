# One queue for statements, transactions and bulk commits

## Problem

Each kind of write waited by its own rules. Statements had a queue, whose position ended with an attempt or a priority. Begin records polled. A transaction
had no second evaluation. Testers found that [a feed starves a large transaction](bugs/feed-starves-large-transaction.md),
[large ingests a large statement](bugs/large-ingests-starve-large-statement.md), and [small updates a large ingest](bugs/updates-starve-large-ingest.md).
[commit-log.md](../docs/internals/commit-log.md#the-queue) has the mechanism. Only the chosen options were built; the others were rejected by reasoning.

## Position and priority

A position is only an order, so it can be kept without a deadline, for 4,096 requests. A priority blocks others, so it expires, and ends with its sender's silence.

| Question | Option | Verdict |
|---|---|---|
| An earlier request finds a later one's begin record | Replace that record | Discards sorts. An attempt that always times out would do so forever |
| | **Wait for it, and delay no statement meanwhile** | Chosen. It loses at most one turn, and a dead pool stops no small statement |
| A large statement waits for a busy pool | Its priority covers every wait | Small statements would wait for a dead pool |
| | Compare its keys with theirs after the sort | The leader lacks the keys, and a read of a shard conflicts anyway |
| | Twice the longest stall of the attempt that was refused, at most a minute | Built first. Longer waits [starved the statement](bugs/small-statements-starve-large-statement.md) |
| | **The same without that limit, while the coordinator renews it** | Chosen. Only a pool that has finished a sort can raise it |
| The deadline and cancellation of a queued record | Timers and a withdrawal for each cause | Each missed cause is a hang |
| | **Return it every second** | Chosen. The sender already checks everything before a repeat |

## Blind bulk rows

They depend on no stored row, so statements need not refuse them. One thing did depend on that refusal: the next epoch [renumbers the unflushed rows](bulk-overlap.md),
and a statement's entry may name a sequence among them. Its replay then skipped a key, which `BulkOverlapTest.keepsStatementWhoseSnapshotHasUnflushedRow` shows without the rule.

| Option | Verdict |
|---|---|
| Such statements still refuse the commit record | Long statements beside a feed would starve ingests |
| Translate the sequence in the replay | Rows that are left out shift it, and a flush during the replay loses the mapping |
| **The owner flushes before it applies the record** | Chosen. It is rare, and the shard's queries then wait for that flush, also on a full store |

## Transactions

The leader often cannot compare a transaction's keys: it has over 524,288 rows or 32 MiB, the other write has, the window has lost them, or it has read a shard.

| Option | Verdict |
|---|---|
| Commit as of its snapshot | Loses an update: a later statement of the transaction may have read the feed's row |
| Owners compare the staged keys with the rows since the snapshot, as the report suggested | Needs each written shard's sequence at the first read, also for tables that are written later. Misses merged tombstones and bulk ingests, and helps no transaction below 64 MiB |
| Send the hashes of only the rows that depend on reads | Fails for a large `DELETE`, and beside a fast feed |
| **Evaluate the statements again, and compare what they read** | Chosen. A transaction cannot read its own rows, so its statements are independent. It then uses the policy of a statement, tombstone holds included |

A feed that adds rows to the deleted day therefore refuses every attempt. ac3e4872 let a result gain rows, or differ in another table, if the leader confirmed that no statement had conflicted
since the first read. That [lost a feed's writes](bugs/revalidated-transaction-overwrites-feed.md), and was reverted.

A safe rule must prove that no blind write has touched the transaction's keys since its first read. None of these does so in all cases, and none was built:

| Proof | Obstacle |
|---|---|
| A Bloom filter of its keys, for the leader's history | At 1% false positives, 500 other keys of a feed give a match in 99% of the commits |
| The leader returns the feed's key hashes, and the coordinator compares its staged rows | The history keeps 16 MiB of upserts, and a further comparison must cover the writes during each one |
| After a crash, the new leader reads the slots since the first position | They may be trimmed, and hold no read sets, so write skew would go unnoticed |

## What failed

- The request for a reservation first waited for earlier begin records too. It names only its request, and so also held the commit record that those waited for.
  That deadlock failed 9 of 400 statement seeds, and none of the scripted tests.
- The release of a priority is a logged record, and first ended the position too.
- With a fair order, every overlapping [repeat](bugs/repeats-of-bulk-commit-block-table.md) got its turn, and 12 of 100 bulk seeds lacked progress.

## Runs

`WriteProgressTest` (simulated) runs two clients and one that abandons its attempts, for each pair of seven kinds of write, with an idle and a busy pool. For the earlier commits, its
classes were compiled against theirs, with transactions that are not evaluated again.

| Commit | Cases without progress, of 46 |
|---|---|
| `c9f7edbc` | 28 |
| `9ef474eb` | 26 |
| Now | 0 |

Real processes, on three CPUs of a busy machine:

| Case | `9ef474eb` | Now, three runs or more |
|---|---|---|
| A transaction of 73 MiB beside a feed | 20 of 20 attempts failed | Commits at the first attempt |
| An `UPDATE` of 300,000 rows beside two loaders | Failed after 91 s and 74 conflicts | 3.9, 5.1 and 20.5 s, the last beside other tests; one conflict each |
| An ingest beside one `UPDATE` a second, on a busy pool | Failed after 101 s and 7 conflicts | 16.6, 16.7, 16.3, 16.8, 16.7 s. In one further run, beside other tests, the other tenant's queries timed out before the ingest began |

In one run each, with ac3e4872, that transaction also committed at its first attempt beside a feed of its own day, point updates, two loaders, and deletes of another day. A point update then waited for up to 3.1 s.

## Limits

- A transaction whose statements exceed an eighth of its memory limit fails at any conflict that the leader cannot rule out. So does one whose results a feed has changed, even by new keys.
- Without key hashes, a write of one of its keys that changes nothing that its statements read is no conflict. It counts as written before the transaction.
- A `LIMIT` may [select other ties](bugs/tied-order-fails-transaction.md) in the second evaluation, which is a conflict.
- A new leader has an empty queue.
