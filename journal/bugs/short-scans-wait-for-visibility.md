# After a takeover, short range scans waited for whole pages to be resolved

**Found by:** the authors, with `flash-sale-failover.json` at multiplier 8.

**How it showed:** Range scans were refused for seconds after their shards were served again, and the longest took 6 to 7 s.

**Cause:** Each scan resolved a page of every run, one scan for each processor, and a refused one waited 2 s. The background resolution deferred every write, and its threads repeated each other's work.

**Fix:** A short read checks only its own rows. Pages are recovered before writes are searched, and threads share them.

**Cost:** Repeated short reads of one unresolved page each repeat their check. A refused query is repeated four times as often.

**Still open:** At full size the longest query still takes 3.7 to 5.6 s, and writes are refused; see [the runs](../takeover-visibility.md#runs).

**Test:** `VisibilityRecoveryTest`.
