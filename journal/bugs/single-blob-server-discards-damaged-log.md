# A single blob server discarded a damaged log segment without an error

**Found by:** an independent model tester.

**How it showed:** With the first sector of its log zeroed, or the segment missing, a single server started healthy with 0 of 27 objects, and later deleted the bodies. With a truncated segment it had 2.

**Cause:** Ratis takes each of these for an incomplete write, whatever its corruption policy, and nothing else recorded where the log ended.

**Fix:** Before it acknowledges an entry, a single server writes the entry's index to `commit-index`, outside `raft/`. It does not start with a shorter log, not even with `--trust-data-directory`: a torn entry was never acknowledged.

**Rejected:** Comparing the clocks in the bodies' ids with the index's clock. That misses deletes and the last PUT.

**Cost:** One unsynced write of 16 bytes for each log entry of a single server; not measured.

**Left:** The objects are not recovered, and Ratis has removed a segment with a zeroed header by the time of the check. In a directory that only an earlier release has used, [only an empty log](missing-raft-deletes-bodies.md) is detected.

**Test:** `MissingLogTest.refusesSingleServerThatLacksAcknowledgedEntries`.
