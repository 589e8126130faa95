# A statement in a transaction fails with 42P01 when another client adds a column

**Found by:** an independent model tester (`v4_history/add_column_fails_transaction_with_undefined_table`).

**How it showed:** About two `UPDATE` statements in transactions failed with `undefined_table` for each `ALTER TABLE`, without a fault.

**Cause:** That path lacked the loop that plans again after `STALE_CATALOG`, whose code is `NOT_FOUND`.

**Fix:** It uses `RequestCatalog.runRequest` like the others. If the statement has already added rows, or the timeout has passed, that method reports a conflict, which is 40001.

**Cost:** None.

**Test:** `EntryPointTest`, `DELETE` in a transaction after `ADD_COLUMN`.
