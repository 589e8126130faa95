# A drained node that was cut off took the log again and again

**Found by:** an independent model tester (`drained_node_takes_log_in_partition`).

**How it showed:** A drained node lost its links to the two members, and still reached the store. It led 12 terms in 70 s, which stopped all requests for 40 s, and its `/health` was 200.

**Cause:** Only members probed their links, so only they were ever isolated. The drained node's polls of the catalog failed, so it replaced the leader, and the members then replaced it.

**Fix:** A node outside the member list probes the members too. While one of the larger side is unreachable, it is isolated: it resigns its streams, claims none, and fails `/health`.

**Cost:** Such a node sends each member a probe a second. It can still take a stream in the first 6 s, and a request that reaches it waits for its timeout.

**Test:** `DrainTest.isolatesDrainedNodeThatCannotReachMember`.
