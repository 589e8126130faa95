# A replaced prefetch read deleted files after its node had claimed the shard

**Found by** the simulation, in two of 72,500 seeds: 301918 (a delta file) and 348259 (a base file) at `b8cd3657`, with `NO_PINNED_FILE_DELETED`.

**Symptom.** A node that served a shard read a file that a merge had replaced. No query or claim used that read: it failed, and was logged at debug level.
It cost a download and memory during the takeover, and could keep deleted files open in the cache.

**Cause.** A new prefetch replaced the shard's earlier one, but discarded it only once both had completed. The claim waits only for the latest.
An earlier one, whose manifest read or background task was slow, opened its outdated manifest afterwards. Until then, the table that it had itself replaced stayed open too.

**Fix.** Discarding a prefetch now cancels it: its future completes without a table, which discards its predecessor at once, and its background task reads nothing if it has yet to start.
A read that is in progress ends, and its table is closed. The simulation's check is unchanged.

**Safety.** A claim takes its prefetch out of the map, so nothing cancels that one, and a prefetch without a table only makes the claim read the manifest's files itself.
A bulk commit's pins and its preparation step still last until the read has ended.

**Cost.** None known.

**Test.** `readsNoFileForReplacedPrefetch` and `closesPrefetchedTableWhoseReplacementIsReplaced` in `FailoverTest`. Both fail without the fix.
