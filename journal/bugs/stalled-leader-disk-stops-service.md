# A blob leader with a hung disk stopped the service

**Found by:** an independent model tester of the blob service area.

**How it showed:** While the leader's fsync blocked, no server completed a request, and every `/health` answered 200.

**Cause:** Ratis commits only up to the leader's own flush index, and keeps sending heartbeats.

**Fix:** The leader's status says when a majority of the other servers have stored an entry that its own disk has not synced for two election timeouts. The others then treat it as failed. Disks that are equally slow therefore start no election. `/health` fails after ten timeouts without a sync.

**Cost:** An election after each such stall of 0.7 s.

**Test:** `RaftDiskFaultTest.replacesLeaderWhoseDiskHangs`.
