# `SET default_transaction_read_only` changed the current transaction

**Found by:** an independent model tester.

**How it showed:** A transaction that was read-only by default could write after setting the default to `off`.

**Cause:** A transaction without a mode of its own read the current default.

**Fix:** A change of any setting first fixes the current transaction's modes.

**Test:** `PostgresProtocolTest.appliesDefaultReadOnlyModeOnlyToLaterTransactions`.
