# The failure of an assembler failed open transactions

**Found by:** an independent model tester.

**How it showed:** While a stream had assemblers, a pause of 1.5 s of one of them failed another tenant's open PostgreSQL transaction with 40001, in two of two runs.

**Cause:** The leader starts a new term to fence the assembler's slot, and a term knew no accesses of an earlier one.

**Fix:** The node passes its accesses to its next term, without those of the fenced slots ([design](../access-history.md)).

**Test:** `SlotAssemblyTest.statementOutlastsFailedAssembler`.
