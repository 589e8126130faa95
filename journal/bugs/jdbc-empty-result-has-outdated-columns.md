# An empty JDBC result had outdated columns

**Found by:** an independent model tester of the clients and connectors.

**How it showed:** After `RENAME COLUMN` and `ADD COLUMN`, a prepared query without rows reported the earlier names and types.

**Cause:** The driver took the schema from the first batch, and Arrow's driver skips a stream without rows.

**Fix:** Without a batch, the driver takes the schema of the skipped stream.

**Cost:** Two more non-public members of the Arrow driver in `ArrowInternals`.

**Test:** `ResultSetTest.takesColumnsFromStreamWithoutRows`.
