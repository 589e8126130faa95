# The sweep could delete the record of a new statement

Found by a developer, by reading. The sweep read an expired record and then deleted its key. A statement that used the id or
the producer again in between lost its record, or its number for `GetLastBatchNumber`.

**Cause.** `ObjectStore` has no conditional DELETE.

**Fix.** The sweep first replaces the expired record conditionally by a marker. For five minutes a writer that finds the
marker answers `UNAVAILABLE`, and its repeat finds the key free.

A second transmission of the DELETE that lands after the key is written again still removes it. Only a conditional DELETE in
every supported store could prevent that. The ledgers then still drop a repeat.

**Cost.** One more PUT for each expired record.

**Test.** `StatementStoreTest.sweepDeletesNothingThatWasAcknowledgedAfterItsRead`. It fails without the fix.
