# Bulk commits

## Problem

A commit record holds at most 64 MiB, and its rows enter the memtables. Release 0.3.0 applied a larger statement in parts: an
UPDATE that timed out left 3.85M of 10M rows changed. [protocol.md](../docs/protocol.md#bulk-commits) has the mechanism that replaces
this. The options below were compared by reasoning; only the chosen ones were built.

## Which sequences the rows get

| Option | Result |
|---|---|
| Those at the commit record, through an offset in the file's metadata | Rejected. Rows that lose to a feed would need stored deletion vectors, computed for all rows while the shard waits |
| A large range, reserved before the statement is evaluated | Rejected. The memtable indexes its chunks by sequence and keeps 32 bits of some, so a gap costs memory. The snapshot would also have to be exactly at the begin record |
| The exact number, reserved after staging | Chosen. Later feed rows win by their sequences. Earlier ones are found by one pass over the staged rows, which is skipped if the shard had no write since the snapshot |

## How the files become visible

Adding them to an open table would hide millions of rows without a new sequence, which the change log and the cached block summaries
cannot express. Opening a shard already resolves the visibility of any set of files, page by page, so the owner reopens it. That
fences the shard's running merges, and makes its reads wait for a flush and a claim.

## What a new leader knows

Open begin records could be part of the log's checkpoints. A new leader lacks the earlier term's conflict window, so it could not
commit them anyway. It refuses the commit record as a conflict, and the next begin record replaces the reservation.

## Who aborts

A coordinator may die, and a repeated begin record may land after it has finished. One rule covers both: a reservation is open while its
first staged file exists. It costs one HEAD request a second for each shard with a reservation.

## Concurrent bulk commits

Several reservations in one shard would restart each other's jobs at every commit. A shard has one, and other begin records wait.

## Open

In a table with a version column, a feed's row after the begin record has a higher sequence even if its version is lower. A commit
that may insert keys is therefore refused after any blind write to the table, and a continuous feed makes it fail at its timeout.
