# An aborted upload's chunks were not reserved

**Found by:** not recorded. It was shown in a test, and not on processes.

**How it showed:** With a blocked disk, a blob server accepted aborted uploads whose queued chunks had twice the size of its transfer budget, and answered none with `SlowDown`.

**Cause:** `PutOperation` ended its reservation when the connection closed, while its chunks still waited for the disk or a peer.

**Fix:** The reservation ends when those writes have ended.

**Cost:** While a disk hangs, aborted uploads keep their share, so that server refuses other transfers of their class sooner.

**Test:** `S3ProtocolTest.countsAbortedUploadsUntilTheirChunksAreWritten`, which fails without the fix.
