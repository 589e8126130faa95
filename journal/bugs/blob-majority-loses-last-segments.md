# Blob servers that had lost their last log segments served the earlier state

Found by a model developer, by reading.

**Symptom.** Three servers started without their `log_inprogress` files. They elected a leader, and the objects of those segments were
missing without an error.

**Cause.** Ratis takes a missing or damaged last segment for the end of the log. `RecoveryGate` elects the newest remaining log, which
helps only while one server has the entries.

**Fix.** Each server writes its applied index to `commit-index`, outside `raft/`, every 100 ms. After a start it reports that index
until it applies an entry, and no server votes for a candidate whose log ends below a reported index. Raft elects only candidates that
have every committed entry, so a crash, a power loss, a truncation by a new leader or a snapshot cannot cause a false alarm. The
server's own log is never compared with the file. An earlier release has no file and reports 0.

**Rejected.**
- Requiring an open segment, or an entry of the stored term: a crash between two segments, or after a vote, leaves neither.
- Writing the file before each acknowledgement: every commit would wait for it, and a leader that blocks there is not detected as stalled.

**Cost.** Up to ten unsynced writes of 16 bytes per second. Accepting the loss takes one start with `--trust-data-directory`.

**Open.** A loss is not detected if no `commit-index` covers it: if the files are lost or rolled back too, or if only the entries of the last
100 ms before a crash of all servers are lost. After a power loss, that interval is the kernel's writeback delay. The remaining directories
are then those of a service that stopped earlier, during the uploads.

**Tests.** `MissingLogTest.electsNoLeaderUntilLastSegmentIsRestored`, `restoresLastSegmentsOfMajorityFromIntactServer` and
`acceptsLossOfLastSegmentsAfterOneTrustedStart`, and `MissingLogCheckTest.refusesCandidateBelowHighestReportedCommitIndexUnlessTrusted`.
`MissingLogTest.servesNoEarlierStateWithoutLastSegmentsAndCommitIndexes` is an expected failure.

`restoresLastSegmentsOfMajorityFromIntactServer` first kept the log of a fixed server, and failed once under load. That server was a follower that
had not received the last committed entry, so the refusal was right. The test now keeps the leader's log.
