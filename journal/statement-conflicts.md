# Conflicts of statements at the leader

## Problem

Each shard checked a statement only against its own writes, so a DELETE with a subquery on another table removed rows that had been
written again meanwhile. A statement that is a query at one position and one commit record needs one check for all its tables, which
must neither slow feeds nor starve beside them.

## The rule

| Option | Result |
|---|---|
| Refuse if another statement wrote what this one read, or a blind write changed one of its keys | Not serializable. A and B both copy table S into T, a feed changes S between their snapshots, and the older A commits last: T goes back to old values. If B instead reads S and T, it sees the feed but not A, though A precedes the feed |
| Also refuse if a blind write changed anything that was read | A statement on a table with a feed never commits |
| **Two overlapping statements conflict if either writes what the other reads or writes** | Chosen. Each statement can then be ordered at its snapshot, and each blind write at its position. It costs a second evaluation for a writer that overlaps a reading statement |

A query between a blind write and the commit of an older statement sees the former without the latter. That is accepted.

## The window

Reads of statements, writes of statements, upserts and tombstones each have their own window, so that a feed's upserts evict nothing
that a long statement needs. Eviction keeps each table's last slot, so a busy table causes no conflict in an idle one. A blind write
costs the leader one copy of its hashes. The sender hashes the keys again: the hash that selects a shard covers only the distribution
columns, and is not computed for a table with one shard. Neither cost has been measured.

A conflict is final for every copy of the record, so the sender may report it even after a call with an unknown outcome.

## Commits as of the snapshot

A merge may drop a feed's tombstone before the statement commits, or before a replay. For a key that the statement read, a missing row
proves the delete, so no tombstone is needed. For an inserted key it proves nothing. The leader therefore refuses such a record if a tombstone
has one of its keys' hashes. The options for the evaluation after that:

| Option | Result |
|---|---|
| Blind writes with tombstones wait, from the fourth conflict on | The first design. A feed waited for a whole evaluation, and the statement needed five |
| The leader keeps the deleted keys themselves | Its window is bounded, so a fast feed still starves a long statement |
| The owner keeps tombstones for a time, and logs their expiry as for a version column | Needs a timer, owner appends and a second check at the leader |
| **The leader logs the begin and the end of a hold** | Chosen. No write waits, and the third evaluation commits. The flush that stores a later tombstone also stores the hold, and the flush that ends it also stores the statement's rows, so every replay finds the tombstones |

A hold is not logged at the first conflict, because most feeds delete none of a statement's keys.

## What failed

- The first key hashes came from `Keys.computeHash`, whose seed is random in each process. Equal keys from two nodes never matched, so an
  orphan cleanup deleted 1% to 4% of the orders that another node had just written again. The simulation and the in-process node tests
  share one seed, and passed. We first suspected the as-of filter, and then a subquery at another position; a log of the leader's hashes
  showed the cause. Records now carry `Keys.computeFingerprint`, and the leader hashes that again before it indexes a table.
- The leader's rule without the owner's filter overwrites a feed's rows. The two must never be deployed apart.
- The first filter read the maximum version of base files also in tables without a version column, and failed the shard. Only the tests
  that merge between snapshot and commit found it.
- Twenty concurrent increments of one row took 43 evaluations (simulated) with queries that randomly stall for up to 1.5 s, longer than
  a priority lasts. Without stalls they take fewer than 40.

## Snapshots that outlast a tombstone

A record that applies as of its snapshot went wrong if a feed deleted one of its keys, that tombstone expired, and the key returned with
a lower or equal version. A first fix in the owner's filter covered lower versions only: an equal one cannot be told from a row that the
statement's tombstone must reject. The leader now refuses snapshots after 10 to 20 hours, below the minimum retention of a day, and the
filter's special case is deleted.
