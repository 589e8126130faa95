# `GetLastBatchNumber` answers for the table that formerly had the name

**Found by:** an independent model tester (`v4_statements/last_batch_number_is_of_replaced_table`).

**How it showed:** A node that was paused during a swap of two tables returned 40, the number in the former table, instead of 2. A producer that resumes there skips batches.

**Cause:** The action resolved the name in the replica, and its index query has only a table id. The replica was the default of every lookup.

**Fix:** A lookup reads the leader's catalog unless it goes through `RequestCatalog`; see [confirmed-catalog.md](../confirmed-catalog.md). The index query also names the caller's tenant id, and not that of whichever tenant has its name.

**Cost:** One more call to the leader for this action.

**Test:** `EntryPointTest`, `GetLastBatchNumber`.
