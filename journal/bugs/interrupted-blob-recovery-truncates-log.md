# An interrupted recovery from a minority's Raft log truncated that log

Found by an independent model tester. Two of three servers had lost `raft/`, and all started with `--trust-data-directory`. The third
paused or restarted during the catch-up, and all became healthy with 4,292 of 10,000 objects.

**Cause.** After the first append of 4 MiB, the followers' logs no longer counted as missing, and the flag disables `RecoveryGate`.
They elected one of themselves, whose term overwrote the rest of the complete log.

**Fix.** A server that starts with the flag and without a log creates `raft/recovery-marker` before it accepts an entry, and deletes
it once it has caught up. With the flag and that file, it votes only after all servers have reported, and only for the newest log. So each
follower has either the file or the complete log. State in memory would not do: two restarted followers look like a current majority
whose third server is lost, which the flag must also start.

**A second bug**, found by a model developer while testing the fix: the recovery elected no leader if the remaining server had a snapshot.
A Ratis candidate with a commit index ignores votes from empty logs, but counts replies without `lastEntry`. A server that votes
under the rule above now omits that field.

**Cost.** Until it has caught up, such a server needs all servers for an election, even with the flag.

**Tests.** `MissingLogTest.electsRemainingLogThatHasSnapshot`, `MissingLogTest.electsNoLogPrefixAfterInterruptedRecovery`, `MissingLogTest.startsTrustedMajorityWithoutThirdServerAfterCatchUp`
and `MissingLogCheckTest.requiresAllStatusesAndNewestLogWithRecoveryMarker`.

`RaftRequestHandlerTest` starts a trusted, empty server whose peers never answer, so it waited for a vote without end. Its fixture now deletes the marker.
