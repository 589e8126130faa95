# Bulk commits

## Problem

A commit record holds at most 64 MiB, and its rows enter the memtables. Release 0.3.0 applied a larger statement in parts: an
UPDATE that timed out left 3.85M of 10M rows changed. [protocol.md](../docs/internals/commit-log.md#bulk-commits) has the mechanism that replaces
this. The options below were compared by reasoning; only the chosen ones were built.

## Which sequences the rows get

| Option | Result |
|---|---|
| Those at the commit record, through an offset in the file's metadata | Chosen for blind rows without a version column, which lose to no earlier write. Other rows would need stored deletion vectors, computed while the shard waits |
| A large range, reserved before the statement is evaluated | Rejected. The memtable indexes its chunks by sequence and keeps 32 bits of some, so a gap costs memory. The snapshot would also have to be exactly at the begin record |
| The exact number, reserved after staging | Chosen for all other rows. At first it served blind rows too, which [broke the commit order](bugs/bulk-ingest-precedes-concurrent-writes.md). Later feed rows win by their sequences. Earlier ones are found by one pass over the staged rows, which is skipped if the shard had no write since the snapshot |

## How the files become visible

Adding them to an open table would hide millions of rows without a new sequence, which the change log and the cached block summaries
cannot express. Opening a shard already resolves the visibility of any set of files, page by page, so the owner reopens it. That
fences the shard's running attempts, and makes its reads wait for a claim.

Loads every few seconds could then keep a long merge from ever finishing. The next epoch on the same node therefore queues each merge of
base files again, with its specification and checkpoint, if its inputs and the schema are unchanged. A commit costs such a merge at most
the output file that it was writing. Keeping the attempt itself would need renewals from a node that holds no claim.

## What a new leader knows

Open begin records could be part of the log's checkpoints. A new leader lacks the earlier term's conflict window, so it could not
commit them anyway. It refuses the commit record as a conflict, and the next begin record replaces the reservation.

## Who aborts

A coordinator may die, and a repeated begin record may land after it has finished. One rule covers both: a reservation is open while its
first staged file exists. It costs one HEAD request a second for each shard with a reservation. That rule alone [failed when a deletion was denied](bugs/leftover-staged-file-blocks-large-writes.md), so a coordinator now also aborts.

## Concurrent bulk commits

Several reservations in one shard would restart each other's jobs at every commit. A shard has one, and other begin records wait.

## A feed with a version column

A feed's row after the begin record has a higher sequence even if its version is lower.

| Option | Result |
|---|---|
| Refuse the commit after any blind write to the table | Built first. A continuous feed made the commit fail at its timeout. It also exempted an `UPDATE` as of its snapshot, whose higher version a feed's lower one then hid |
| Compare the feed's rows with the staged ones | Rejected. An abort would lose acknowledged rows |
| Resolve visibility by version | Rejected. Every merge and the recovery order rows by sequence |
| At the commit record, write the winning sorted rows again | Chosen. The cost follows the rows written since the begin record, and a feed whose versions are higher searches no key. Writes of the shard wait meanwhile, and [until grants were added](bulk-admission.md) reads did too |

## Tombstone expiry

A staged row is compared with the stored versions after the begin record. If a tombstone that rejected it expired before the commit
record, a feed could insert a still lower version, which the staged row would have had to replace. Owners therefore ignore logged
expiries while the manifest has a reservation. That changes only at a swap between two entries, so every replay agrees, and a retention
is only a minimum. The retention of the staged tombstones starts again at the commit record.

## Short statements

The answer to a begin record first ended the statement's priority, so short statements could refuse every commit record. A priority
that covers the whole sort would make them wait for a dead pool. Owners therefore report progress, and the priority ends 5 s after the last report.

## Deletes of a feed

On a table without a version column, a blind tombstone between the snapshot and the begin record refuses an `INSERT ... SELECT`,
because a merge may have dropped it. Such writes first waited from the fourth conflict on. A [tombstone hold](statement-conflicts.md#commits-as-of-the-snapshot) has replaced
that, and `WriteProgressTest` checks that no write of such a feed takes a second.
