# An owner whose large uploads stall keeps its shards

**Found by:** the authors, as a limit of [the probes](../upload-health.md#limits). It has no reproduction case.

**How it shows:** An owner stores 1 MiB in time, but not its larger delta file. It never reports slow uploads. If it has reported them earlier, it rejoins while that file is still pending.

**Cause:** A probe has at most 1 MiB, and only probes decide.

**Open.** `node drain` moves the shards.

**Test:** `SlowUploadTest.ownerReportsStallOfUploadsLargerThanProbe` and `ownerReportsSlowUploadsWhileOnlyProbesAreTimely`, both expected failures.
