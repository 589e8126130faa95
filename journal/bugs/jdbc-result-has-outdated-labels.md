# JDBC returned another column's value during `DROP COLUMN`

**Found by:** an independent model tester of the clients and connectors.

**How it showed:** About once for each dropped column, `getString("payer")` of a `SELECT *` returned the payee.

**Cause:** Arrow's driver takes its labels from the `FlightInfo` and its values from the stream, and the node plans each separately.

**Fix:** The driver replaces the announced schema with that of the first batch.

**Cost:** Two more non-public members of the Arrow driver in `ArrowInternals`.

**Test:** `ResultSetTest.takesColumnsFromStreamWhenAnnouncedOnesAreOutdated`. It fails without the fix.
