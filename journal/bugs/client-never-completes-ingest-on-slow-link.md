# The Java client never completed a small ingest with a round trip of 0.7 s

**Found by:** an independent model tester (`client_never_completes_ingest_on_slow_link`). It was caused by [the client's early failover](../short-lease.md#the-client), and never released.

**How it showed:** With 0.7 s to each of two healthy nodes, the flush of one row was abandoned 138 times, and failed after 120 s.

**Cause:** A node was suspected after a fixed 0.4 s of a probe, and the other node counted as healthy while it had no probe running. The probes were answered within their timeout, so nothing raised those times.

**Fix:** A node is suspected no sooner than after twice the round trip of its slowest probe of the last 10 s. That also applies to a node that is overloaded or has just started.

**Cost:** For 10 s after a slow probe, the client leaves a silent node only at the probe's timeout.

**Test:** `LongRoundTripTest`.
