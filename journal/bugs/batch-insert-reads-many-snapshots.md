# An INSERT with several rows of parameters read many snapshots

**Found by:** an independent model tester (`v4_statements/batch_insert_reads_many_snapshots`).

**How it showed:** Beside a feed that rewrote all prices at once, 14 of 16 batches of `INSERT ... SELECT` stored several editions, also older ones after newer ones.

**Cause:** Each row of parameters is a query. Nothing kept the first one's state beyond 1 s, and a query that missed it negotiated a later position.

**Fix:** The owners keep a snapshot of each source shard until the evaluation ends, and later queries read copies of it. A query of an evaluation never negotiates: a miss is a conflict, which restarts the whole evaluation. `ReadTracker` fails on a second position.

Restarting alone was rejected, because an evaluation of over 1 s would never end beside a feed. So was the hold of a negotiation, which retains every later state too, and one query for all rows, whose plan grows with the batch.

**Cost:** Such an `INSERT` makes one more call to the owners of its sources, and needs all their shards. In a transaction, a lost snapshot gives SQLSTATE 40001.

**Test:** `StatementSnapshotTest`.
