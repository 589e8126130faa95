# One flipped bit in a Raft log stopped the blob service

**Found by:** an independent model tester of the blob service area.

**How it showed:** A server whose first log segment was damaged started, applied nothing, won the next election and never became ready.

**Cause:** Ratis deletes a segment without a readable entry, and nothing checked that the log begins at the snapshot.

**Fix:** The start fails if entries are missing between the snapshot and the log, with the manual's procedure in the message.

**Cost:** None.

**Test:** `RaftDiskFaultTest.refusesToStartWithoutFirstLogSegment`.
