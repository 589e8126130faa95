# A join returned matched rows as unmatched

**Found by:** an independent model tester of the sql area.

**How it showed:** A LEFT JOIN, NOT EXISTS or IN between tables of 1,000 and 20,000 rows was wrong in 355 of 2,700 runs, and `DELETE ...
WHERE NOT EXISTS` removed rows that had a match.

**Cause:** The last worker of a hash join returns the build rows. A worker was counted only after it had taken a slot of the source, so one
without a slot could end first and take itself for the last.

**Fix:** `HashJoin.probeTable` counts a worker before it creates its input. Reading the other operators with shared state (limit, top-N,
aggregation, window, senders) found no count of this kind: senders fix theirs before any worker starts.

**Cost:** None.

**Test:** `HashJoinTest` forces the order, and fails without the fix.
