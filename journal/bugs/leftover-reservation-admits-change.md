# A leftover or restored reservation let a column get its name too early

**Found by** a model developer, by reading. It was not reproduced on real processes.

**Symptom.** A column could get a name while a change that used the name for another column was running.

**Cause.** Two cases remained after [the last fix](concurrent-renames-bypass-reservation.md). The reservation of an abandoned or
concurrent rename back to the old name admitted changes that another column's reservation had to refuse. And the last step accepted a
reservation that had been removed and made again by another attempt, for which no round of confirmations had ended.

**Fix.** Another column's reservation always counts. A reservation holds the catalog version on which it was made, and the last step
requires that its own round has covered it. An abandoned reservation stays until a column gets the name. It refuses only the changes
that the completed alteration would refuse.

**Cost.** One more case in which a contested alteration gets `UNAVAILABLE`.

**Test.** In `RenameFenceTest`, `ownReservationDoesNotOverrideReservationOfAnotherColumn` and
`restoredReservationRequiresAnotherConfirmation`. Each fails without its part of the fix.
