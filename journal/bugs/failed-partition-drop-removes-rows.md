# A partition drop that answered a final error had removed its rows

**Found by:** an independent model tester of the merge path.

**How it showed:** With a damaged, uncached footer of a base file, `DROP PARTITION` answered `CORRUPT_DATA`. Once the file was restored, the partition was gone.

**Cause:** The drop takes effect in the swap that releases the shard. The error of the reopening after it was returned as it was, and a repeat fails in the same way before the ledger is asked.

**Fix:** `ShardRouter` counts a shard that cannot be opened as one that may have applied the drop, so the statement ends with `UNAVAILABLE` and the cause.

**Cost:** `DROP PARTITION` and `TRUNCATE` on an unreadable shard answer `UNAVAILABLE` even if they changed nothing.

**Test:** `UnreadableShardTest`, which fails without the fix. It makes the shard unreadable before the drop; the damaged footer was tried on real processes.
