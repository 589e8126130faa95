# One survivor inherited nearly all shards after an earlier rejoin

**Found by** a trace of the failover workload. Of a paused node's eight busy shards, one survivor got seven, passed its admission limit and refused writes. The other then took three back in the middle of the takeover.

**Cause.** Successors go to the member with the fewest shards, and stay. They had been chosen while that member was still receiving its share.

**Fix.** No successor is added while the members' shard counts differ by more than one.

**Test.** `ReserveNegotiatorTest.selectsNoSuccessorsUntilJoiningMemberHasItsShare`.
