# `load` refused a valid file because of its row order

**Found by:** an independent model tester of the clients and connectors.

**How it showed:** `1.234` in an INT column was refused if `0,5` came later, and so was a date of 1985 in epoch seconds before one of 2001.

**Cause:** The reading stopped at the first error, even if an assumed decimal mark or unit had caused it.

**Fix:** After an error under an unverified assumption, the file is scanned for a value that settles it. If that refutes the assumption, the file is read again.

**Cost:** Such an error may be reported only after a scan of the whole file.

**Test:** `FileStagerTest.usesEvidenceAfterValueThatIsInvalidUnderAssumption`.
