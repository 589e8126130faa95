# An owner and its leader exchanged one demand without a pause

**Found by:** the simulation, in 3 of 3,000 seeds, as events that schedule each other without a delay.

**Cause:** A record that had waited for credit then met a conflict, or repeated an open begin record. Its answer waited for the open
slot, but the leader still listed its demand. The owner granted it and fetched at once, and the leader ignored the grant. That loop
lasted for one PUT, or for a whole store outage. No result was wrong.

**Fix:** A record that stops waiting has no blocked batches.

**Test:** `AtomicAdmissionTest.repeatsNoDemandOfRecordWhoseRefusalWaitsForStore` fails without the fix.
