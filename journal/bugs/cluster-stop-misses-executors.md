# `cluster stop` left executors running after their logs were rotated

**Found by:** an independent model tester of the operations area.

**How it showed:** It exited 0 while executor-1 kept running.

**Cause:** Executors were enumerated by their log files, up to the first gap.

**Fix:** They are enumerated by their pid files.

**Cost:** None.

**Test:** `LocalClusterTest.stopsExecutorWhoseLogWasRotated`. It fails without the fix.
