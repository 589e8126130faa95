# A result has another type than `GetFlightInfo` has announced

**Found by:** a model tester, by reading; a test then reproduced it.

**How it showed:** A column was replaced by one of the same name and another type or scale between the two calls. The `DoGet` succeeded, so a client that uses the announced schema misread the values.

**Cause:** The ticket had a hash of the names only.

**Fix:** The hash includes the types, except the precision of a decimal.

**Cost:** None.

**Test:** `AnnouncedColumnsTest.refusesTicketWhoseColumnHasAnotherType`.
