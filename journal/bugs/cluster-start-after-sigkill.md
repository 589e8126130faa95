# `cluster start` failed right after a SIGKILL

**Found by:** an independent model tester of the operator's tools.

**How it showed:** The command skipped a killed process, and then reported that it had exited.

**Cause:** A killed process counts as running until it has released its memory and ports, which takes a while with a large heap.

**Fix:** A process that was there before the command, and exits before it is ready, is started once more. That also covers one that
is shutting down after SIGTERM.

**Test:** `LocalClusterTest.replacesEarlierProcessThatExitsDuringStart`.
