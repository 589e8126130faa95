# Statements that changed no row exhausted a full store's reserve

**Found by:** an independent model tester.

**How it showed:** On a full blob server with a limit of 64 MiB, about 250 `DELETE`s of absent keys used the whole share of `CONTROL`. A node then could not restart, and `DROP TABLE` failed. No data was lost.

**Cause:** Each statement logged `CLOSE`, an entry without rows and `OPEN`, and every slot without rows could use the reserve. A leader or owner with no refused request of its own did not know that the store was full.

**Fix:** A leader that knows of no refusal uses the reserve only for `CLOSE` and for the first entry of an attachment, so the store refuses the first such statement. Fetch responses report the refusal. Owners then refuse writes and statements, and leave closed shards closed, so a shard logs a bounded number of entries.

**Rejected:** Refusing entries without rows at the leader. They would block the shard's later entries, and `TRUNCATE` waits for admitted writes.

**Cost:** While the store is full, an `UPDATE` or `DELETE` that matches no row fails or times out like any other write. A refusal of the leader's own requests now also stops such statements on the other owners in its stream.

**Left:** By the code, each claim of a shard still logs one entry in the reserve, so repeated `TRUNCATE` or `ADD COLUMN` can use it.

**Tests:** `FullStoreTest.stopsLoggingForStatementsThatChangeNoRow` and `learnsRefusalFromLeaderOnAnotherNodeAndStillTruncates`. On three real nodes, the store kept 115 objects during 165 s of these statements, and a restart, `DROP TABLE` and a later `INSERT` succeeded.
