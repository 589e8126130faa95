# An empty `DatabaseMetaData` result had no columns

**Found by:** an independent model tester.

**How it showed:** Without a match, `getTables`, `getColumns` and `getPrimaryKeys` had 0 columns, and `findColumn` threw.

**Cause:** Arrow's driver skips a stream without rows, and only the results of statements took that stream's schema.

**Fix:** Metadata results take it too, after Arrow's conversion to the columns of JDBC.

**Cost:** One more non-public member of the Arrow driver in `ArrowInternals`.

**Test:** `JdbcDriverTest.describesColumnsOfEmptyMetadataResults`.
