# `GetLastBatchNumber` reads a table that was renamed away

**Found by:** an independent model tester (`v4_clients/last_batch_number_reads_replaced_table`).

**How it showed:** After a pause of a second during a swap, the node returned 100 instead of 3.

**Cause:** That of [last-batch-number-is-of-replaced-table.md](last-batch-number-is-of-replaced-table.md), which a second tester found separately.

**Fix:** The same.

**Cost:** The same.

**Test:** `EntryPointTest`, `GetLastBatchNumber`.
