# A damaged snapshot filled a replaced blob server's disk

**Found by:** an independent model tester of the blob service area.

**How it showed:** The leader resent a snapshot with one flipped bit for ever, and the follower kept every copy: 502 MiB in 21 s.

**Cause:** The leader verified its snapshot only at start, and Ratis leaves a temporary directory for each failed transfer.

**Fix:** While a follower is behind its snapshot, the leader verifies the file every 2 s, and writes a new one from memory if it is damaged. A follower deletes incomplete transfers at start and when a transfer begins.

**Other attempts and options:** The entry that triggers the new snapshot was at first an empty batch. Its upload timeout of 0 would have expired every upload in flight; that was found by reading.

**Cost:** None outside that case.

**Test:** `RaftDiskFaultTest.replacesDamagedSnapshotForEmptyServer`.
