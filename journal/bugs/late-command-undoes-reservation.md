# An abandoned pool reserve replaces a later reservation (open)

**Found by:** an independent model tester.

**How it showed:** A command that reached a scheduler without a link to the store was killed. When the link returned, its 8 executors replaced an acknowledged 50.

**Cause:** `ReservationStore.replaceReservation` repeats its read without a time limit, ignores the cancellation of the call, and applies the request to whatever it then finds.

**Attempts:** On paper only. A check of the cancellation misses a client whose disconnect the scheduler has not seen, so the request needs a version that the client has read.

**Test:** `@ExpectedFailure`: `PoolRecordsTest.cancelledCallReplacesNoLaterReservation`.
