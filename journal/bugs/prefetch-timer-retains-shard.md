# A timer kept the rows of a dropped shard in memory without a reservation

**Found by:** heap measurements after a node had run out of heap in `bench extremes`.

**How it showed:** That node had 2,601 MiB live and 1,210 MiB reserved, 13 s after a takeover and just after a table was dropped.
The exit did not recur, so this is its likely cause, not a proven one.

**Cause:** The timer that expires a prefetch referred to its table for 10 s, also after the shard had been claimed and then
dropped or released. Its reservation had gone to queries by then.

**Fix:** The timer holds a weak reference.

**Cost:** None known.

**Test:** `FailoverTest.retainsNoPrefetchedTableAfterItsDrop`. It fails without the fix.
