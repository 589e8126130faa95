# Open DoPut calls with wide schemas ended a node

**Found by:** an independent model tester.

**How it showed:** About 90 open calls that had sent only a schema of 65,535 columns ended a default node with `OutOfMemoryError`.

**Cause:** `ArrowStreamDecoder` kept the schema without a reservation.

**Fix:** Fields are reserved with their names and time zones, in steps of 8 KiB. A call drops its decoder when its input ends.

**Cost:** A wide schema counts toward its tenant's memory.

**Test:** `RequestSizeTest.reservesNamesAndTimeZonesOfSchema`, which fails without the fix.
