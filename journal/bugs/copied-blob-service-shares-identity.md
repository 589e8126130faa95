# A copy of a blob service has the original's identity

**Found by:** a model developer, by reading, as a limit of the [service identity](blob-services-share-identity.md).

**How it shows:** In a test, all directories are copied, and the copy runs as a separate service until it has a higher term. One of its disks then replaces one of the original's. That log is elected, and the original's objects from after the copy are lost.

**Cause:** The ids are in the directories, so they are copied too. Raft then compares terms that two services have counted independently.

There are three cases:

| Case | Can it be detected? |
|---|---|
| All servers start on the copy | No. Every byte that they can read is as after an ordinary stop at the time of the copy. Inode numbers or host names would also refuse a service that has moved, and miss a volume snapshot |
| A foreign directory from before 0.3.0, in a service from before 0.3.0 | Not in general. Like the service's own old disks it has no id, and purged logs leave no entries to compare |
| One disk of a copy that has run | In principle, but not from terms and indexes: the servers report the same as one current disk and two old ones |

**Fix** of the last case. Each log entry carries a random id of the leader's process. `CommitHistory` keeps the index of each change of that id,
and snapshots store it. At a start it is extended from the log up to `commit-index`, before the first heartbeat. A heartbeat and its response carry
the last committed index and its id, and the server that is ahead compares. The two then refuse each other, as servers with different identities do.

| Option | Verdict |
|---|---|
| An id for each term, compared by term | Misses a copy of a running service, whose original stays in the shared term, and terms that only one side has used |
| The history in a file of its own | A follower that installs a snapshot would have a gap |
| The leader's commit index in each entry, instead of `commit-index` | Never covers the last entry |

A snapshot of an earlier release has no ids, and empties the history. An unknown id conflicts with none, so a rolling upgrade causes no refusal.

**Cost.** 9 bytes in each log entry, and a start reads the log after the snapshot twice.

**Limits.** Both sides need a `commit-index` or snapshot that covers an entry after the copy. If `raft/` alone is replaced by an earlier copy whose
uncommitted end reaches `commit-index`, the server is refused although it could have caught up; deleting `raft/` repairs that.

**Tests:** `ServiceIdentityTest.refusesDiskOfServiceThatWasStartedFromCopy`, `refusesDiskOfCopyAfterSnapshot` and `refusesServerOfCopyAtPeerAddress`, and `CommitHistoryTest`.
