# An executor of 0.2.0 made compact rewrite a shard without end

**Found by:** an independent model tester of the storage fixes.

**How it showed:** With upgraded nodes and executors of 0.2.0, `compact` of a table with a version column rewrote one file ten times a second. No release had it.

**Cause:** Nodes at first accepted those executors, because the base files' format is unchanged. A later fix made a requested merge repeat until its output is marked as having cleared tombstones, which only new executors do.

**Fix:** A node takes only executors of format version 3.

**Cost:** Executors must be upgraded together with the nodes, as for 0.2.0.

**Test:** `JobGrpcServiceTest`.
