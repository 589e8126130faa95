# One flipped bit in a blob server's membership file removed a healthy server

**Found by:** an independent model tester of the log and blob fixes.

**How it showed:** With `blob-1` changed to `blob-5` in one `raft-meta.conf`, that server started, won an election and committed the wrong membership. The documented repair then left no server healthy.

**Cause:** Ratis stores that file without a checksum, and prefers it to the servers that it is given.

**Fix:** The start fails unless the stored membership equals `--peer`.

**Cost:** None.

**Test:** `RaftDiskFaultTest.refusesToStartWithDamagedMembership`.
