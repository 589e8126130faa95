# The Java client took a healthy node on a slow link for dead

**Found by:** an independent model tester of the clients area.

**How it showed:** At 3 Mbit/s, `sql` failed in the middle of a result, and `load` restarted its first batch until it gave up.

**Cause:** A probe shares the connection and waits behind up to one flow control window of 1 MiB, longer than its timeout of 1 s. Only complete messages counted as activity, and the doubled timeout was reset after 10 s.

**Fix:** Bytes that arrive during a probe count as its answer. A probe's timeout grows by the time that the pending request bytes need at the highest upload rate seen on the connection, at least 1 Mbit/s. The doubled timeout stays while probes are slow.

**Rejected:** A second connection for probes, which would miss a dead data connection and still wait in a shared queue.

**Cost:** Failover from a node that goes silent during a large upload takes longer: by up to 8.4 s for a connection's first one, and afterwards by about the duration of its fastest upload.

**Test:** `SlowLinkTest` sends 900 KB each way through a proxy at 2.4 Mbit/s, without retries. It fails without the fix.
