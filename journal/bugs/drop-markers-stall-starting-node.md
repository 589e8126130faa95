# After many drops, a node that had just started stalled for seconds

**Found by** `tools/promise-check` ([the runs](../promise-check-runs.md#on-separate-machines-before-the-release)), which drops about seven shards a second. It has no reproduction case.

**How it showed.** 18 s after a node had joined, all queries of one table stalled for 3.6 s. For 6 s that node had opened no shard, so a handover to it timed out, and the shards
then moved without one. On an idle cluster with 7,000 drop markers, a `CREATE TABLE`, query and `DROP TABLE` through a restarted node took up to 14 s. The query gap
of 2.7 s at `b8cd3657`, 29 s after a total outage, fits this cause, but its logs were not kept.

**Cause.** A marker stays for an hour, and a node that becomes the group's collector knows nothing of it. The first pass read the manifests of all markers at once. After the
pins' 8 s, each marker listed the leases and read every one. Those 35,000 requests shared one queue with the reads of the catalog. Then every marker's files were listed at once.
A new owner's shards each read the leases in the same way before they delete garbage.

**Fix.** A pass handles eight markers at a time, and continues after an error. Checks for draining shards share one read of the leases. A check joins only a read that has yet to start, so it
sees every lease that was stored before the check, as it did.

| Four nodes restarted on separate machines, alternately | Before | After |
|---|---|---|
| Longest of those three statements together, s | 9.3, 14.4, 4.8 | 1.7, 1.7, 1.9 |
| The collector's GETs in its first 45 s or so | 37,600, 38,200, 39,200 | 8,300, 8,500, 8,600 |

The two changes were not timed separately. Without a stall, the statements take about 1 s.

**Cost.** Files of dropped shards are deleted later: a pass takes one or two store round trips for every eight markers that are due.

**Test.** `DropMarkerTest`, whose two cases each fail without their change.
