# Moving a busy shard without stopping its queries

## Problem

The shards that a rejoining node took back caused a longer disturbance than the failure. Each move stopped the shard's queries for 0.45 s: 0.2 s for the
release, 0.1 s for the claim, 0.1 s to open the files again, because a merge had outdated the prefetch, and 0.05 s for the replay. The shard then had a cold cache
and 0.5 s of visibility to resolve. A range scan reads every shard of its table, so four moves in 40 s delay 4% of the scans.

## Options

| Option | Verdict |
|---|---|
| No flush in the release, and opening during it | About 0.33 s (computed). Not built |
| Suspend the merges, prefetch, then release | About 0.3 s (computed). Not built |
| One move at a time | It was so already, and multiplies the stalls of a table's scans |
| **The old owner gives up the manifest first, and its queries last** | Chosen: 0.1 to 0.14 s, once for up to eight shards of a table |

An owner's answers are right as long as the leader delivers its sections, whoever the manifest names. A paused owner has always relied on that. So the old
owner can clear the manifest's owner and keep answering, while the new one opens a manifest that no longer changes.

The first version had the new owner resolve the visibility in its prefetch. That took 0.3 to 1.1 s beyond the move, on a process that had compiled nothing yet. The old
owner now stores its bitmaps with the last swap, which leaves nothing to resolve.

A drain still uses the plain release, because the placement moves all its shards at once.
