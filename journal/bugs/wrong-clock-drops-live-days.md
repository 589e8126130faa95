# A wrong clock made retention drop live days

Found by the authors, who documented it as an exception.

**Symptom.** A group of one member whose clock was ahead, or a majority of such clocks, dropped unexpired partitions for
good.

**Cause.** The members' wall clocks were the only source of the date. The store's check of signatures allows them 15 minutes,
and nothing if it runs on the same machine.

**Fix.** Two more sources bound the date: the `Date` header of the store's latest response, and the node's monotonic clock,
by which `RetentionClock` ignores a forward step for 24 hours.

One case remains and has no fix: every clock, the store's included, is already ahead when the nodes start. Everything that
the cluster can observe then equals a start after that much downtime, when the days must be dropped. Bounding the date by the
newest row would never expire a quiet table, and bounding its speed would break the promise for every cluster that was
stopped for some days.

**Cost.** After a real forward step, such as the end of a suspend, retention lags for 24 hours or until the node restarts.

**Test.** `RetentionEnforcerTest.ignoresForwardStepOfClockForOneDay` and `S3ObjectStoreTest.reportsTimeOfLatestResponse` test
the two new sources. In one run each on real processes, with a preloaded library that stepped every wall clock by 20 days,
release 0.2.0 dropped the current day's row and this build kept it.
`RetentionEnforcerTest.ignoresClocksThatAreAllAheadAtStart` shows the remaining case, as an expected failure.
