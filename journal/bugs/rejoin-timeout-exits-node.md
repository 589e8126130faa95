# A node exited if its link to the store failed again during a rejoin

**Found by:** an independent model tester of the log area.

**How it showed:** The link was down until the lease was revoked, returned for one round trip, and was down for 130 s. The node
exited with "Timed out after 120 s: create the node lease".

**Cause:** That of [the same exit in a store outage](rejoin-exits-in-store-outage.md).

**Fix:** The same.

**Cost:** None known.

**Test:** `IncarnationLoopTest.repeatsRejoinThatTimesOut`. The reproduction passes.
