# Commands on a copied data directory acted on the original cluster

**Found by:** an independent model tester of the operations area.

**How it showed:** `cluster start` on a copy exited 0, and a `TRUNCATE` with the copy's directory emptied the original's table.

**Cause:** The copy has the original's ports, secrets and pid files, and readiness accepted any listener on the status port.

**Fix:** `cluster start` checks the ports of every stopped process before it starts one. `/health` returns the process id, which readiness compares. A pid file holds the device and inode of its directory, so a copy's files name no process. On Linux it holds the start in ticks since the boot, which a clock step does not change. Pid files of 0.2.0 are still read.

**Cost:** A copy cannot run beside its original.

**Test:** `LocalClusterTest`: `startsNoProcessWhileAnotherClusterHasOneOfItsPorts` and `ignoresHealthResponseOfAnotherProcess`; `PidFileTest`. They fail without the fix. No test steps the clock.
