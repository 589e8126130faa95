# A slow handover skipped the grace period of SIGTERM

**Found by:** an independent model tester, by reading.

**How it showed:** With its removal from the catalog delayed, a node stopped 15 s after the request, although a scan was open and the grace period was 2 minutes.

**Cause:** A timeout or failure of the handover left `stopGracefully` before its wait for open calls.

**Fix:** The node then keeps serving while a query or statement runs, until the handover completes or the grace period ends.

**Rejected:** Closing the listener and waiting for all calls, as after a complete handover. The node may still own shards and lead a stream, which no peer could then reach for up to 40 s.

**Cost:** Such a stop takes up to the grace period instead of 15 s. If the handover never completes, an open ingest or an idle transaction alone does not delay the stop, and gets a retriable error.

**Test:** `GracefulStopTest.letsOpenScanFinishDuringSlowHandover`, which fails without the fix.
