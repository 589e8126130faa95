# Statements that waited at the leader blocked the one that they waited for

**Found by:** an independent model tester (`v4_statements/large_statements_starve_each_other`).

**How it showed:** Three `UPDATE`s of 30 MB through one node all timed out, although each takes a second. One-row updates stalled for up to 18 s.

**Cause:** `BatchRouter` held the tenant's window until a record was answered, also while the leader queued it behind a priority. Two queued records
filled the window, so the statement with the priority could not send its record. A request that waited for the window also noticed no cancellation.

**Options:** Holding the window only during a call fixes the window of bytes, because the leader returns large queued records. Small ones wait there, and
64 statements of 64 shards would still fill the other window. Exempting only statements that have met a conflict misses the queued first evaluations, which get a priority too.

**Fix:** A record with a read set neither holds nor needs a window. The leader's reservations bound its bytes. Blind writes need the window once, in order of arrival, so no earlier
one waits for a later one. A blind write leaves the window when the leader returns it for a shard without an owner. A wait for the window ends with the cancellation of the
call or statement, and at the query timeout.

**Cost:** One node may have the leader's whole share of a tenant in flight as statements, instead of 48 MiB.

**Tests:** `SenderWindowTest` and `OperationWindowsTest`.
