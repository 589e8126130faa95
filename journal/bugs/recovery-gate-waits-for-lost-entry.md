# No blob leader was elected after the documented replacement of a server

**Found by:** an independent model tester of the blob service area.

**How it showed:** All three servers ran with every acknowledged write, and refused each other's votes until one was restarted again.

**Cause:** A restarted server kept the first reports for good. One included an uncommitted entry that existed only on the disk that was then lost.

**Fix:** Before it refuses a candidate for its log, the gate takes the current reports, if all servers are responsive, and lowers its bound to them. A restart would collect the same.

**Other attempts and options:** The lowest report of each server since the start was rejected: with five servers, it could combine an early report of a server that now has the entry.

**Cost:** None.

**Test:** `RecoveryGateTest.stopsRequiringEntryThatNoServerHas`.
