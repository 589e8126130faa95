# A node that woke after a takeover ended open requests with CANCELLED

**Found by:** an independent model tester of the history area.

**How it showed:** An open scan and an open ingest got gRPC `CANCELLED`, which clients do not retry.

**Cause:** Closing an incarnation called gRPC's `shutdownNow`, which resets each stream. The promise check counted `CANCELLED` as
retriable, and so missed it.

**Fix:** The node closes its sockets instead, which clients see as `UNAVAILABLE`. The promise check now counts `CANCELLED` as
unexpected.

**Cost:** None known.

**Test:** `OpenStreamTest.failsOpenScanWithoutCancellingItAtEndOfIncarnation`. With the old order of closing, its scan was reset
in 10 of 20 runs. A first test with an idle stream never saw a reset. The reproduction passes.
