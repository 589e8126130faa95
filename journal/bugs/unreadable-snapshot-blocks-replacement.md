# A truncated or missing snapshot kept a replaced blob server from catching up

**Found by:** an independent model tester of the log and blob fixes.

**How it showed:** With the leader's snapshot truncated or deleted, a server on an empty disk was not healthy after 60 s.

**Cause:** The first fix verified the snapshot only when a follower refused its last chunk, which such a file never reaches.

**Fix:** The leader verifies it every 2 s while a responsive follower is behind it, and takes a read error for damage.

**Cost:** The snapshot is read every 2 s during a catch-up.

**Test:** `RaftDiskFaultTest.replacesDamagedSnapshotForEmptyServer`.
