# SIGTERM to the log leader took the whole grace period

**Found by:** an independent model tester of the log area.

**How it showed:** Under load on another node, the leader exited after 56 s instead of 2 s, without a request of its own.

**Cause:** The node ended the streams of its peers once. gRPC accepts new ones until the peer has acknowledged the shutdown, and
followers that look for the next leader open one at once.

**Fix:** The node ends those streams every 50 ms until its server has terminated.

**Cost:** None known.

**Test:** `OpenStreamTest.endsStreamThatArrivesAfterShutdownHasBegun` pauses the network thread of the caller. It fails without
the fix. The reproduction passes.
