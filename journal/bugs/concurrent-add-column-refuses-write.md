# Concurrent ADD COLUMN IF NOT EXISTS left writes partly applied

Found by an independent model tester; no release had it. Three clients added the same column, and one node read the catalog slowly.
31 of 63 writes to the new column ended with `PARTLY_APPLIED`.

**Cause.** Since [the fix of leftover reservations](leftover-reservation-admits-change.md), another column's reservation always
counted. An owner that had not yet read the winner's last step took a loser's reservation for a replacement.

**Fix.** A name for a column that the owner's catalog still lists as being added comes from a newer catalog, and is accepted.

**Cost.** None.

**Test.** `RenameFenceTest.acceptsWriteWhoseSenderHasSeenOneOfConcurrentAdditionsComplete`.
