# A trusted start can elect a log that ends before another server's snapshot

Found by an independent model tester.

**Symptom.** One blob server had a snapshot but no log, and two had earlier copies of `raft/`. All started with `--trust-data-directory`, and the
first was paused just after it had reported. The others acknowledged a PUT, which was missing everywhere once it resumed, in 5 of 5 runs.
The PUT survived without the pause, and if the first server's `raft/` was deleted before the start.

**Cause,** by reading. `MissingLogCheck.checkNoLogIsNewer` skips a server that has only a snapshot. Ratis ranks that server by its snapshot, so it wins a later election.

**Fix.** No server votes for a candidate behind a reported snapshot, with or without a recovery marker. That alone would leave no candidate if a majority
has only snapshots, because such a recovery accepted only the newest log. It now accepts the newest log or snapshot, if any log remains.

**Tests.** `MissingLogCheckTest.refusesCandidateBehindSnapshotOfServerWithoutLog` and `MissingLogTest.electsSnapshotThatIsLaterThanRemainingLogsIfTrusted`.
