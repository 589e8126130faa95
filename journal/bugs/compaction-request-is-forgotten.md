# `compact` without `--wait` was forgotten when the shard was opened again

**Found by:** a lead from an independent model tester, who read the code; it was not run on processes.

**How it showed:** A move, restart or `ALTER TABLE` after the command left the shard unmerged, with no error.

**Cause:** The request was only in the owner's memory.

**Fix:** The manifest stores the target sequence of a full merge until it is finished, cancelled or quarantined.

**Cost:** Two manifest writes for each shard and request. The answer does not wait for the first, so a crash within one store round trip still loses the request.

**Test:** `ShardHostTest.continuesRequestedFullMergeAfterRestart`.
