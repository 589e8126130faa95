# Blob servers without their Raft logs deleted every body

**Found by:** an independent model tester for a single server, and a model developer, by reading, for several.

**How it showed:** A single server started with an empty `raft/`, as with an unmounted volume, and served an empty bucket. About 340 s later it had deleted all body files. On real processes, three servers without `raft/` did the same, and so did a single one with an empty group directory.

**Cause:** Ratis formatted the directories, and every body was an orphan of the new index. `RecoveryGate` compares a candidate's log only with the other servers' logs, which were empty too.

**Fix:** No server accepts a body before a majority has stored an entry, so bodies distinguish lost logs from a first start, also one that crashed. Each server reports whether it found bodies at its start. `MissingLogCheck` prevents elections while a majority has no log and one of those servers has bodies. `--trust-data-directory` allows the election of a remaining log, but not of an empty one. A single server with bodies does not start without a snapshot or a command in its log.

**Failed attempt:** The first fix checked only that a single server's group directory exists.

**Rejected:** Refusing to start one of several servers, which would end the documented repair of its Raft state. A check in the server with bodies only: two empty servers would elect a leader without it.

**Cost:** A service that has lost a majority of its logs no longer continues by itself from the remaining one, which may lack acknowledged writes.

**Left:** A server whose `raft/` is deleted joins any running service at its `--peer` addresses, which is also how a disk of another service is reused.

**Tests:** `MissingLogTest` and `S3ProtocolTest.refusesBodiesOfSingleServerWithoutRaftState`. On real processes, with `raft/`, the group directory's contents or the segments removed, no server served, and all objects were intact once the logs were restored.
