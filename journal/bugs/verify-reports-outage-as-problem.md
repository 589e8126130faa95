# `table verify` reported an outage of the store as a problem of a file

**Found by:** a model tester, by reading.

**How it showed:** If a read failed and the store answered again before the next read of the manifest, the command named an intact file and exited 1.

**Cause:** Any error of a file's read counted as its problem.

**Fix:** A file with a problem is read again after a successful read of the manifest. A lasting outage fails that read with `UNAVAILABLE`.

**Test:** `NodeGroupTest.verificationReportsNoProblemForOutageOfStore`.
