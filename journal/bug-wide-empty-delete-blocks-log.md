# On a full store, a DELETE that matches no row of a wide table blocks its log stream

Found by an independent model tester. It is open, and has no test.

**Symptom.** Three nodes, a full blob server, and a table of 800 `VARCHAR` columns in 12 shards. After one `DELETE FROM wide WHERE n = -1`,
the log leader ended its term every 4 to 7 s. A `TRUNCATE` of another table timed out, and so did the next query on that table. No row was
lost. With 1,000 columns, or with 2 shards, it did not occur.

**Cause,** by reading. An entry without rows carries an empty batch, of 3 bytes for each text column. `SlotPipeline` seals a slot only after
it has reached 3 KiB, so two entries of 2.4 KB share a slot above the 4 KiB that a full store accepts. The refusal ends the term, and the
owners send the same entries to the next leader.

**Untried fixes.** Seal the slot before an entry would exceed the limit, or log no columns for an entry without rows.
