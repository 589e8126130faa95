# Defects of Ratis 3.3.1

## Problem

A blob server could acknowledge an entry to the old leader and also vote for a candidate without that entry. Raft
forbids this: the candidate can then win and discard a committed write. It occurred in 7 of 2,662 forced races.

Ratis checks an append's term under its server lock, releases the lock, and only then adds the entries to its log. A vote
that is decided in between compares the candidate with the shorter log. The fix upstream (RATIS-2644) is in no release.

## Options

| Option | Result |
|---|---|
| Check the term again before replying, as upstream does | Not built. It withholds the acknowledgement, but still lets a deposed leader's entries enter the log after the vote |
| One lock around the append and the vote | Chosen. `RaftRequestHandler` holds it until the entries are in the in-memory log, not until they are synced |

A routine append runs on a network thread, so it only tries the lock, and otherwise moves to another thread. An election
that the server starts by itself takes the lock too. Pre-votes promise nothing and do not.

A forced race takes about 20 ms, because it persists two terms, so the test suite runs 300 (`-Dmergepool.raceCount`
runs more). A second test holds a vote open and checks that the append waits, which fails every time without the lock.

## Four more defects, read from their upstream fixes

| Defect | Does it affect the service? | Answer |
|---|---|---|
| RATIS-2906: the first entry, and entries that replace truncated ones, can complete before their sync | Only with two appends queued, which needs a retransmission. Reading the code showed a wider case: a retransmitted entry that is in memory but not synced is acknowledged at once | No acknowledgement above the log's flush index leaves the server. Tested by holding the log's writer |
| RATIS-2902: installing a snapshot discards queued log writes, whose appends never end | Only if the leader abandons an append and sends a snapshot. The follower would then never start an election | A snapshot is refused while an append is pending, and the leader sends it again. Tested the same way |
| RATIS-2645: the server continues after it fails to persist its term | No. A vote is sent only after a successful write. A term that is lost in a restart is an old disk, which `RecoveryGate` covers | None |
| RATIS-2719: closing the log can deadlock with its cache eviction | SIGTERM could hang. No data is at risk | Closing has a timeout of 30 s. The deadlock was not reproduced |
