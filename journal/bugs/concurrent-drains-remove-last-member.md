# Two overlapping drains left a group without a member

**Found by:** an independent model tester of the cross-cutting area.

**How it showed:** Both `node drain` commands of a group of two succeeded, and every query then failed after 30 s.

**Cause:** The check for another member read the catalog before the wait for capacity. The update that removed the node had no
condition.

**Fix:** That update repeats the check. A refused drain clears the mark in the lease.

**Cost:** None known.

**Test:** `DrainTest.refusesDrainThatAnotherDrainHasMadeTheLast` holds the first drain in its wait for capacity. It fails without
the fix. The reproduction passes.
