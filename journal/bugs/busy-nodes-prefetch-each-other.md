# Overloaded nodes prefetched each other's shards again and again

**Found by:** the authors, in [the trace of a takeover](../takeover-visibility.md).

**How it showed:** Two survivors on overloaded CPUs each opened all of the other's shards about 20 times in 29 s, while their own new shards waited 9 and 13 s for their visibility.

**Cause:** Four unanswered probes start a prefetch, and any response allowed the next. Its work made the node miss further probes.

**Fix:** For 10 s after a node has responded again, its shards are prefetched only if it is found stopped.

**Cost:** If it is paused in that time, the prefetch starts 0.5 s later.

**Test:** `PrefetchPolicyTest`.
