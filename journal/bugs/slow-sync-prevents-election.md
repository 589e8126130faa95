# No blob leader was elected with fsyncs of 200 ms

**Found by:** an independent model tester of the blob service area.

**How it showed:** After the leader's kill, the terms rose by 50 to 93 in a minute without a leader.

**Cause:** A vote takes three syncs in series, and had to finish within one election timeout. One of those syncs also ran on the event loop that answers heartbeats, so a new leader could take its only follower for silent.

**Fix:** Ratis's timeouts are three to four times `--election-timeout-millis`; `LeaderFailover` still starts an election after one. The directory sync runs on another thread.

**Other attempts and options:** A timeout that grows with each round is not possible, because Ratis fixes it at start.

**Cost:** The first election after a start of all servers, and a second round after a split vote, begin after 1.05 to 1.4 s instead of 0.35 to 0.56 s.

**Test:** `RaftDiskFaultTest.electsLeaderWhenVoteTakesSeveralSlowSyncs`.
